# The comparison in miniature refuses right modules

**Still open.** (other) `sw.torch.load` refuses a module that uses the whole of a meta table of over 134 million elements, if an offset, a reshape, a bias or `padding_idx` depends on its length. Only look such a table up.

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it. No fix has been tried.

**Cause.** `stand_ins.shortened` cuts the weight to 1,021 rows, but not the numbers and buffers that go with it.

**Test.** The one marked with this name in `tests/with_torch/test_open_modules.py`.
