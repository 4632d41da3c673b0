# S9: a user read every table after pg_read_all_data was revoked

**Found by** a tester of clients.

**How it showed.** `REVOKE SELECT` on one view, and then `REVOKE pg_read_all_data`, left grants on all other relations.

**Cause.** The first statement turns the role into grants, and nothing told those from others.

**Fix.** `Grants` keeps them apart. They end when the role is revoked or granted again, and the user's own grants stay.

**Test.** `GrantsTest.theGrantsThatStoodInForTheRoleEndWithIt`.

**Still open.** Grants that 0.2.0 has made in this way look like any others, and must be revoked by hand.
