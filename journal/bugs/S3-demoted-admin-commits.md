# S3: a demoted administrator's open transaction still committed

**Found by** the review of 14958fd2.

**How it showed.** It could even make her an administrator again.

**Cause.** Rights were checked for each statement, and not at `COMMIT`.

**Fix.** The gateway checks them at a freshly confirmed epoch before it commits. A transaction's DDL, and any statement about
users, also names its author, whom the coordinators check when it arrives and again after its backfill.

**Test.** `GrantsTest.aDemotedAdministratorCommitsNothing` and
`ConcurrentDdlTest.aTransactionFailsIfItsAuthorIsDemotedDuringItsBackfill`.

**Cost.** A commit by any user but the built-in one takes one more confirmation.
