# Q3: `max_staleness` missed `INSERT … SELECT` and redirected subscriptions

**Found by** the review of 14958fd2.

**How it showed.** A sold item was stored as in stock, and a stream went on committing after its plain view was pointed at a stale
view.

**Cause.** Only queries were checked. A subscription checked the names that it had read at its start, and passed over those that
it no longer found, so a rename hid them too.

**Fix.** A write checks what it reads. Each update of a stream carries the relations that its epoch's plan reads, and those are
checked.

**Test.** `EpochTest.aWriteDoesNotStoreStaleRows`, `SubscribeTest.stalenessIsJudgedByWhatAPlainViewReadsNow`.
