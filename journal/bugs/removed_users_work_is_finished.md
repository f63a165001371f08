# A removed user's saves, moves and warm starts were finished

**How it showed.** The guide admitted that a guest's save or move could finish after the owner's `share([])` had returned. Such saves push the owner's checkpoints out.
Scripted tests then found more: her scrubs ran, agents took her uploads, her compile made its variable in the owner's workspace, and her warm start
went on copying the owner's checkpoint into a workspace of her own.

**Cause.** Ending a user's access closed her sessions, but all this work outlasts its session, and none of it knew whose it was.

**Fix.** Each save, scrub and move names its user, and is given up in the same record as the change of users, or when she is revoked. So is a save that an earlier leader
began, which may be anybody's. `share` also stops the planning and the uploads that no open session wants. A warm start checks its access until its variables are made.

**Test.** Seven tests in the coordinator's `tests/access/unfinished_work.rs`, from `no_save_is_finished_for_a_user_whose_access_has_ended` on.
All fail without the fix.

**Cost.** A `share` that removes someone just after a change of leader makes the owner's save, if one was under way, begin again.
