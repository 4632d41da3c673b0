# R44: a view that nested a short function killed nodes, and again after a restart

**Found by** the review of 5b9c50d9.

**How it showed.** A function names its parameter four times, and a view calls it seven deep. Nodes of 1 GiB ran out of heap, and the cluster
did not start again.

**Cause.** The plan and the graph had every copy of the argument written out, which made one log record of 56 MB. A heap of 256 MB had to hold
that record, its copies on the way to the disk and the other voters, and several decoded catalogs, in which each term had its own type and name.

**Fix.**
- Large records, snapshots and graphs are compressed as they are written. Those of 0.4.0 are compressed as they are read, which lets such a cluster start and finish its view.
- Both codecs make one object of equal expressions and types.
- A new view may have 250,000 terms, in its plan and in its graph. A limit alone would have left the old logs, and many views just under it.

A second form turned up while testing: 40,000 *different* terms killed a node too, since a lane keeps a batch of results for each. A new view may
now compute one for each 64 KB of heap. Smaller batches for such views would lift that limit, but only the first step of a view chooses its batch.

**Test.** `view-of-too-many-terms.case`, `StoredHugeViewTest`, `CodecTest`, `ViewTermsTest`.

**Cost.** Larger views get `54001`, also when they are replaced. Each view near the limit adds about half a second to every DDL statement.
