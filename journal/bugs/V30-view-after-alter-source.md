# V30: a view was built as if the ALTER SOURCE before it had not run

**Found by** a tester of sources and offsets, and a tester of migrations and rights.

**How it showed.** After `RESUME` in the same transaction a view was published empty. After `SET` its backfill waited for the old
brokers for ever.

**Cause.** Only new relations enter the catalog before the commit. The source stayed paused, and a paused source counts as
drained.

**Fix.** A backfill cannot read with what has not committed, so such a view is treated like one after `ADD COLUMN`: a block
refuses it with `0A000`, and an implicit transaction commits the `ALTER SOURCE` first. The same holds for pausing a new source
after its view.

**Test.** `view-after-alter-source.case`.

**Cost.** A block can no longer have `RESUME` or `SET` and then a view of that source, even one that needs no history.
