# K24: an unknown large value left a whole row stale

**Found by** the work on [K13](K13-outdated-large-value.md), whose fix had caused it.

**How it showed.** After compaction had overtaken a Debezium source, each update of a key that left its description out was
rejected. The stock stayed as it was, and queries answered with it.

**Cause.** A row could only be right or unchanged. There was no way to say that a part of it is not known.

**Fix.** `PartialUpdates` applies every record as far as it is known, and stores the rest as a `Flaw` after the row. Readers treat
that as they do a failed row of a view: it fails only the reads, views and indexes that need an unknown column. A rejected record
makes its key's whole row unknown. The flaw holds its own error text and names the unknown columns, so a view or index takes the
row back byte for byte after a `RENAME` or `ADD COLUMN`.

**Test.** `UnknownValuesTest` and `unchanged-value-after-rejection.case`.

**Tried in vain.** These were weighed, and not built. NULL for the unknown value is a wrong answer too. Stopping the source would
make all keys stale for one.

**Cost.** Reads that used to answer with an old or missing row now get `55000`. A view that reads the column on the way into a join
fails as a whole. Stored rows of sources and their indexes may have a trailer, and each read of a source's row decodes two more numbers.
