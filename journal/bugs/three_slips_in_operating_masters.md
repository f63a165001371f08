# Three slips in operating masters

**How it showed.** Found by the independent test passes, as leads. `masters replace` under another spelling of an address left an alias among the members. A stray file in `credentials/users` broke `--renew`. A launch's logs were open to all.

**Cause.** Nothing compared the address with the advertised one, every entry passed for a user, and the folder had the default mode.

**Fix.** The first is refused, a user is a folder with a certificate, and a new folder of logs is private.

**Test.** Two in `tests/cluster/test_operating.py`, and `test_the_folder_remembers_its_store_and_takes_no_other` in `tests/launch/test_later_launches.py`.
