# F4: an upsert source that no view reads served old rows

**How it showed.** A query on such a source got no rows at first, and frozen ones after its last view was dropped.

**Cause.** A source advances only while a view or an index reads it, but its stored rows could always be queried.

**Fix.** The binder refuses the query with `55000`, and says to create an index or a view. It goes by the catalog of the epoch that is read, so this also
covers pinned epochs, subscriptions, writes that read the source, and the time in which its first view is being built. An index of the same transaction
satisfies the binder but has read nothing, so `PendingDdl` refuses an `INSERT` that reads the source there.

**Test.** `upsert-source-that-nothing-reads.case`.

**Weighed, and not built.** The source could be read from its creation on. But its first view is also what waits for the first read to end, and what decides about
history that is gone. `CREATE SOURCE` would have to do both, and so contact the brokers and take as long as a backfill.
