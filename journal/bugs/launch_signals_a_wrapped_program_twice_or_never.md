# A launch signals a wrapped program twice, or never

**Still open.** (other) Under `stepwise launch`, a program whose shell script traps SIGTERM can lose its last save. It gets the signal twice if the trap passes it on and the script ends, and never if it runs in the script's foreground. Start it with `exec`, or leave the trap out.

**Found by** the test pass on the fixes of memory and shards, at `8bc08f6a`. `dd8ab6c7` saved in neither case.

**How it showed.** SIGTERM went to the launcher alone. Under `train & trap 'kill $!' TERM; wait`, a second signal interrupted the save. Under `trap cleanup TERM; train; true`, the program trained on and the launcher waited for it. Under `train; true` it saved.

**Likely cause.** `see_out` in `launch/_command.py` signals a process when its parent has gone, and only then. It cannot tell whether the parent has passed the signal on. No fix has been tried.

**Test.** `test_a_program_whose_script_traps_sigterm_gets_it_once` in `tests/open_bugs/test_open_reloads_and_traps.py`.
