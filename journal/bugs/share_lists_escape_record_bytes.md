# Lists of users escaped `record_bytes`

**How it showed.** One user shared 127 workspaces with 4,096 long names each, and took several times their limit of every master's memory.

**Cause.** `share` checked no budget, and the count of a workspace's records left the list out.

**Fix.** The list counts, and `share` checks the limit when it grows. A name of over 64 bytes, which no user can have, is refused.

**Test.** In the coordinator's `tests/access`: `a_list_of_users_counts_against_its_owners_records`.
