# Connecting unawares to another user's workspace only warned

**How it showed.** Anyone can make a workspace with a tempting name and share it. A user who opened it got a warning, could make no variable, and trained on those that
were there, which gave the owner whatever her data taught them.

**Fix.** The leader refuses the session unless it names the owner. The rule about making variables, and its flag in each session, are gone.
Every judge whose intruder expects `Denied` now names the owner, or this refusal would have hidden a broken list of users.

**Test.** `test_a_tempting_name_gets_nobodys_variables_and_no_allowance`.

**A second look** read each test and judge that expects `Denied`. Those of the list of users name the owner, ask for the words "not shared with you", or use a workspace that has no owner.
Those of revocation open the user's own workspace. The rest are of calls that need no session, or of a session that is already open.
Two judges guessed the owner's name, which is wrong on a cluster of one's own, where a broken list would have passed. The list is checked first, so they now count a refusal for the owner's name as a way in.
