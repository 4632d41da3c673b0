# N112: a refused replacement was in the way of the next transaction

**Found by** the tester of the record.

**How it showed.** A replacement got `55000`. In 17 of 20 tries, DDL in the same client's next transaction got `55006`, as if it were still under way.

**Cause.** The refusal was sent before an epoch without the build was served, and a transaction judges by its epoch's catalog.

**Fix.** A statement that can have begun a build fails only once such an epoch is served.

**Test.** `RetentionTest.aRefusedReplacementIsNotInTheWayOfTheNextTransaction`.

**Cost.** Such a refusal comes an epoch later.
