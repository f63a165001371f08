# Another cluster's master is added if it is in the command's list

**Found by** following a lead that the test pass on fixes had read in the code.

**How it showed.** `masters add` was given a list of masters that included the newcomer, which led another cluster. It succeeded, where it refuses that master otherwise.

**Cause.** The newcomer had only to share its history with some master that the list led to, and it was one of those itself.

**Fix.** Every running master that the list leads to must share that history.

**Test.** `nor_is_it_added_if_the_command_is_given_its_address_too`, in the consensus crate's `tests/faults`.

**Cost.** None.
