# Rerun of ended loops retires their final saves

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** Running six finished loops again retired five of their final saves.

**Cause.** Each made another final save, of the present weights.

**Fix.** A loop that has run no batch returns the first final save that holds its steps, after an ordinary save has checked the store.

**Test.** `tests/client/test_fit_ends.py`.

**Cost.** Such a call reads the history twice more.
