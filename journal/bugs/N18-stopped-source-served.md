# N18: the views of a stopped source were served without limit

**Found by** a reading of release 0.6.0's defaults, and shown on real processes.

**How it showed.** One bad event stopped a source, and all its stock was then sold. Half a minute later the view still showed it, as `live`, with no error.

**Cause.** A stop was an error only in a view where the source met another that had gone on.

**Fix.** A gateway adds a status for each source that is stopped and not paused, and for its tables (`SourceRefusals`). Views inherit it. It is not among the commit's own statuses, so sinks, backups and prior versions go by the rows, which are sound. `PAUSE` shows that somebody knows, and lifts it.

**A choice.** A view with `skew = 'allow'` is refused too until the pause. That option says that its sources may be apart, and not that one may stand for hours unseen.

**Tests.** `SkewTest.aStoppedSourcesOwnViewIsServedOnlyAfterAPause`, and `SourcesInStepTest.aStoppedSourceFailsItsViewsAndNothingElse`, which runs the advised statement.

**Cost.** One bad event holds up its views until an operator acts.

**Left.** A source that waits for a blocked view shows as `stopped`, but its other views are still served. That was read, and not run.
