# An operator's workspace was open to every user

**How it showed.** Under TLS, any user could read, change and drop a workspace that had first been opened with the nodes' credentials, even if its
name was reserved for someone.

**Cause.** Such a workspace had no owner, and `Metadata::is_owner` made everyone the owner of that. The dashboard had the same rule.

**Fix.** A workspace with no owner is the operators', and admits only the users on its list. That also closes those that stores already hold. An
operator's `Open` makes a new workspace for the user whom `owner=` names, or for whom the name is reserved. A user who names an owner is refused an
operator's workspace, for a warm start too.

**Test.** In the coordinator's `tests/access`: `an_operators_workspace_is_open_only_to_those_it_is_shared_with`, which also recovers it from the
store, and the test after it.

**Cost.** Users who relied on the hole are kept out until an operator shares the workspace with them.
