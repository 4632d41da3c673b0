# N28: sound files were left out of a view in silence

Found by a model that tested release 0.6.0's history. A view with `history = 'available'` lacked a file that was too wide for the node's memory. Another lacked 95% of its rows after its store was away for 8 s.

**Cause.** One kind of failure, a loss, stood for missing, damaged, too large and unmounted. A replay skipped a file at any of them, and told nobody.

**Fix.** [Readers never choose to skip](../skipping-is-logged.md). Whatever a backfill cannot read fails it, unless the catalog lists it among the view's gaps. That also ends the wait of a first view at a damaged page. The upgrade marks the views of files that 0.6.0 built with `'available'` or `'discard'`, since nothing says what they lack.

**Tests.** `RewrittenFilesTest#availableHistoryLeavesOutNoFileThatIsStillListed`, `StoreFailuresTest`, `SourceBugsTest#onlyAViewThatAcceptedLossesMayLackFiles`.

**Left.** A file that goes after such a backfill has begun, and before it is read, now fails the statement. The next attempt goes without it.
