# A step that is sent again gets the refusal of its compile

**Found by** the fourteenth check of the promises, by reading.

**How it showed.** A step that may have committed would get `Overloaded`, which says that it has not.

**Cause.** The client gave a step the reason for which its new leader would not compile it, and took that for an answer about its key.

**Fix.** Only a step's first attempt gets that reason. A later one gets `OutcomeUnknown`. So does a program's own retry, which is a first attempt to the client: the leader looks up the key of a step that is not compiled.

**Test.** The client's `so_may_one_that_the_next_leader_would_not_compile_again`, and the coordinator's `a_retry_that_is_not_compiled_is_refused_only_if_its_key_is_free`.

**Cost.** None.
