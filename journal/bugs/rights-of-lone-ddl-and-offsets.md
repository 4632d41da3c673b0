# Two gaps in rights: a lone statement had no author, and offsets needed no grant

**Found by** the design review of 5b9c50d9.

**How it showed.** A `CREATE` or `CREATE OR REPLACE` outside a transaction was published although its author had been demoted or dropped during the backfill.
And any user could follow a source's progress with `wait_for_offset`.

**Cause.** Only transactions named their author, and a lone statement that adds a relation is sent bare so that it keeps its name while it builds. `wait_for_offset` names its source in a string,
which the check of grants does not see.

**Fix.** Every request for DDL names its author, whom the coordinators check when it arrives and when it takes effect. `wait_for_offset` needs the right to the source or to any relation over it.
Asking for the source itself would have broken the usual reader, who has only the view.

**Test.** `ConcurrentDdlTest.aLoneStatementFailsIfItsAuthorIsDemotedBeforeItTakesEffect`, `GrantsTest.onlyAReaderOfASourcesEventsMayWaitForItsOffsets`.
