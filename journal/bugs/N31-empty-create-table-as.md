# N31: `CREATE TABLE AS` made an empty table

**Found by** a tester of release 0.6.0's teams and transactions.

**How it showed.** Beside a `DROP` of its namesake, it succeeded without the query's rows. So did `IF NOT EXISTS` in a transaction, if the namesake was renamed before the commit.

**Cause.** If the name was taken, the binder made a bare `CREATE`, which was meant to fail or do nothing. The cluster ran it on a later catalog.

**Fix.** That `CREATE` is applied to the catalog that it was bound to. A step that has found its relation there is never sent as a statement of its own.

**Test.** `InterleavingsTest.aTableThatWasToBeFilledIsNeverMadeEmpty`.

**Not chosen.** The binder could throw `42P07` itself. But then a statement could not be prepared while the table exists, and that error would come before `42501`.
