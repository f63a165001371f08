# A step that is sent again gets the refusal of its compile

**Found by** the fourteenth check of the promises, by reading.

**How it showed.** A step that may have committed would get `Overloaded`, which says that it has not.

**Cause.** The client gave a step the reason for which its new leader would not compile it, and took that for an answer about its key.

**Fix.** Only a step's first attempt gets that reason. A later one gets `OutcomeUnknown`.

**Test.** The client's `so_may_one_that_the_next_leader_would_not_compile_again`.

**Cost.** None.
