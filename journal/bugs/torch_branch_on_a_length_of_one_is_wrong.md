# A branch on a length of 0 or 1 went the wrong way

**How it showed.** A module that returned a default for an empty list gave the general branch's answer, if the length varied.

**Cause.** The exporter takes a varying length to be at least 2, and decides `length == 0` without recording a guard.

**Fix.** While the module is traced, each comparison, `max` and `min` that its own code makes of a length is noted. A step fails
if one would come out otherwise than at 2. Tracing again at 0 and 1 was rejected: PyTorch's own shortcuts make those programs
differ for nearly every module.

**Test.** `test_a_length_of_0_or_1_fails_the_step_just_if_it_takes_another_branch`, in `tests/with_torch/test_varying_lengths.py`.

**Cost.** Such a step fails even if the two branches happen to give the same answer.
