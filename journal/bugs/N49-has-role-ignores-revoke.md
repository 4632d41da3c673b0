# N49: views that filter by `pg_has_role` ignored `REVOKE`

**Found by** a tester of release 0.6.0's teams and transactions.

**How it showed.** In a transaction or under a pin, such a view went on showing a team's rows to a former member. So did one that used `has_table_privilege` or `has_schema_privilege`.

**Cause.** These functions are bound as look-ups in constants, which came from the epoch's catalog.

**Fix.** The binder notes that a statement asks for rights. If its catalog is not the newest, it is bound once more with the present rights, for that run alone. `SHOW CREATE` had the same flaw, and takes the same path. A cursor cannot be bound again, so it ends with `42501` once its user has lost any right.

**Test.** `LostRightsTest.viewsThatAskForRightsAndShowCreateGoByThePresentUnderAPin` and `aCursorOverAViewThatAsksForRightsEndsWithThem`.

**Not chosen.** With the newest catalog in the key of each cached plan, a reader under a pin would keep up to 256 catalogs alive.
