# Q23: SET LOCAL ended in the middle of a query string

**Found by** a tester of migrations and rights.

**How it showed.** A migration stored a time 9 hours off, and built a view in the wrong zone.

**Cause.** The commit that a query after DDL forces also ended the transaction's settings.

**Fix.** They last until the string ends, and roll back with a later error.

**Test.** `TransactionTest.setLocalOutlastsACommitInTheMiddleOfItsString`.
