# `sw.local` waited three minutes for a master that could not read its log

**How it showed.** On a data folder that another build had written, `sw.local` raised after 180 s, and only the master's log said why.

**Cause.** A log with the right version number was decoded only by the bootstrap, which failed and was tried again for ever. With another number the master stopped at once, but did not say what to do.

**Fix.** A master decodes its log as it starts, and stops if it cannot. In both cases it says to move the masters' folders aside, and `sw.local` raises that.

**Test.** `test_a_local_cluster_says_what_to_do_about_another_releases_log`, in `tests/client/test_files.py`.

**Cost.** A master that starts decodes its log once more.
