# Connecting unawares to another user's workspace only warned

**How it showed.** Anyone can make a workspace with a tempting name and share it. A user who opened it got a warning, could make no variable, and trained on those that
were there, which gave the owner whatever her data taught them.

**Fix.** The leader refuses the session unless it names the owner. The rule about making variables, and its flag in each session, are gone.
Every judge whose intruder expects `Denied` now names the owner, or this refusal would have hidden a broken list of users.

**Test.** `test_a_tempting_name_gets_nobodys_variables_and_no_allowance`.
