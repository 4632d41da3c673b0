# B10: one source's rejected events evicted another's

**Found by** the review of 14958fd2.

**How it showed.** A flood of bad events in one source deleted the few of another from `tidemark.rejected_events`.

**Cause.** A shard deleted its oldest chunks, whatever their source.

**Fix.** An old chunk's events stay until their source has more than its share of such chunks (`SparedRejections`). After an upgrade
from 0.1.0, a flood therefore no longer takes away the rows from which the other sources' lists of rejections are made. The share
is that of a source and a name, so a flood also leaves the events of the source that had the name before a `RENAME`.

**Test.** `StoredRejectionsTest`.

**Cost.** With several sources the table may be up to twice as large. Each chunk is read once more before it goes, and a shard stores
one more key.
