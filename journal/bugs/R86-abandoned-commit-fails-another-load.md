# R86: one abandoned commit made an unrelated load fail

**Found by** a tester of the fix of [R1](R1-check-after-40003.md), which had caused it.

**How it showed.** One client's large commit timed out. Another's `CREATE TABLE` with 2.5 million rows got `57P03` after 45 s, although it still waited and nothing had failed.

**Cause.** The leader gives a transaction with DDL 25 s for its writes, and starts that time again while large writes run. It no longer did so while any write was in doubt, since a lock did not say whose it was.

**Fix.** A write with DDL that stands still names its transaction in its locks, and only that transaction's time runs out.

| Option | Verdict |
| --- | --- |
| Go by the tables that the transaction creates | Not built. It may also write to tables that exist. |
| Rely on the gateway's cancel | Not built. That is given up after a long silence of the coordinators. |

**Test.** `WritesInDoubtTest.aLoadWithDdlOutlastsAnotherWriteThatIsInDoubt`, which failed with the tester's error before the fix. Its first two versions never had both writes under way at once.

**Cost.** A lock stores one more field.
