# A silent data file failed each session in turn

**How it showed.** Many sessions read datasets on a file system that hung. Their steps failed a few at a time, 12 s apart, and the last took over a
minute.

**Cause.** A failed step ends the epoch. The other sessions' attempts were about to fail too, but were launched again, and each then waited out a
whole silence afresh.

**Fix.** A read of a folder in which an earlier read is still stuck is given half a second, and not 12. With more sessions than can read at once,
[the bug took another fix](silent_files_of_very_many_sessions_fail_in_turn.md).

**Test.** `test_the_steps_of_many_sessions_whose_files_are_silent_all_fail_in_time`, in `tests/cluster/test_awkward_files.py`.

**Cost.** While one read of a folder is stuck, others there that take over half a second for one call fail too, with `Unavailable`,
[until one of them returns](stuck_read_makes_a_slow_folder_fail_for_ever.md).
