# N32: views of files counted as fresh while their store was away

**Found by** testers of release 0.6.0's promises, of its history, and of daily use.

**How it showed.** Half a minute after the link to S3 was cut and a file was added, a view passed `max_staleness = '15s'`, and counted as in step with a topic. A file that was cut short raised no alert.

**Cause.** The log of such a source is the catalog's list, whose end is always known. The monitor gave that end with the present time, which meant both "it has answered" and "nothing is missing".

**Fix.** A finding also says as of when it is whole: the start of the last look that left out no file. `max_staleness` goes by that. Cuts, skew, incidents and the staleness that is shown allow the 10 s in which a file is to be found, so a healthy source raises nothing. After those, a store that is away makes the source `unreachable`. A session whose limit is half used up asks for a look, and a statement waits up to 2 s for one.

**Rejected.** Ageing the time of the answer would have dropped healthy files from all cuts. Looking every second would cost requests where nobody needs them, and still fail lower limits.

**Tests.** `SourceContractTest`, for all three connectors.

**Cost.** Looks now begin every 4 s, and not 4 s after the last has ended. A store whose listing takes over 5 s is at times apart from other sources.
