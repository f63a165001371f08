# A share that is sent again lets a removed user back in

**Found by** the fourteenth check of the promises. It is in `dd8ab6c7`.

**How it showed.** The answer to `share(["bob"])` was lost. Another session's `share([])` then returned. The first was sent again, and bob could open the workspace.

**Cause.** The leader applied a share each time that it came, as if repeating it changed nothing.

**Fix.** The log remembers it, as it does a drop or a restore, so a repeat is only answered.

**Test.** The coordinator's `a_share_that_is_sent_again_lets_no_one_back_in`.

**Cost.** One more edit in the share's record.
