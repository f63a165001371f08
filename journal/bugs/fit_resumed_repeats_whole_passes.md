# A program of several passes made extra ones when it was run again

**How it showed.** A program made three passes, with `data.restart` between them, and crashed in the third. Run again, it ended with five.

**Cause.** Each `restart` took effect again, and each loop took its length from the dataset's present position, which was another loop's.

**Fix.** The key of a restart now holds the position that it found. A loop that is resumed by a new session first puts the position back to
where the first restart after its last batch found it. So a loop that had ended has nothing left, and the one that crashed goes on from its
own place. Passes under one `name` get keys of their own, `NAME#2` and so on. A restart with a repeatable key was rejected: an evaluation
that is run by hand has made-up keys, and needs its restart to take effect every time. A loop in a callback is not put back, since a new
program does not repeat the old callbacks.

**Test.** `test_a_program_of_several_passes_makes_each_once_however_often_it_crashes`, in `tests/client/fit_recovery/test_fit_reruns.py`.

**Cost.** A restart makes two more small reads. Restarts that release 0.2 made hold no position, so a program that crashed under it is not
helped.
