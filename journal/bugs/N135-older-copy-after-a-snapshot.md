# N135: an older copy passed just after a new snapshot

**Found by** a tester of the operator's tools.

**How it showed.** PostgreSQL was put back to before the snapshot. The source went on, and kept a sale that was lost.

**Cause.** A new snapshot had no last transaction, so a slot of the same name that began earlier was expected to repeat nothing.

**Fix.** It gets one just before its position, which no real transaction equals. For a snapshot of 0.6.0, the oldest table gives that position.

**Test.** The second case of the test of [N130](N130-resume-follows-an-older-copy.md), and `ChangeStreamTest`.

**Cost.** If all tables of such a snapshot were added after it, and none has changed since, a crash of PostgreSQL can stop the source needlessly.
