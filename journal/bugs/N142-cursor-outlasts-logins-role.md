# N142: a cursor outlasted a role of its login

**Found by** [the tester of transactions](../runs/tested-transactions-and-rights.md).

**How it showed.** After `SET ROLE`, a cursor and a pinned subscription showed rows for a role that `session_user` had lost.

**Cause.** `Authorizer.hasLostSince` looked only at the role that was set.

**Fix.** It looks at `current_user` and at `session_user`.

**Test.** `LostRightsTest.aCursorAndASubscriptionEndWithARightOfTheSessionsUser`.

**Not chosen.** Ending them at any role's loss. What a view asks about third parties is data, which a cursor has as of its start.
