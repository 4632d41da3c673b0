# B2: a spike of queries made the tables stale

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** Under ten times the queries, on six nodes that shared 12 cores, the lag rose to 13 to 18 s.

**Cause.** While ingest is behind, a gateway's loops are to keep to a third of the CPUs. Only the slices that start statements counted, and
only those of a full millisecond. Most of a short query's cost is in its sockets.

**Fix.** `Admission` counts all of the loop's CPU time, and starts nothing while that is over the budget.

A tester found that this let busy transactions, which do not queue, starve all other statements. So once the queue has rested for 100 ms without
paying the debt, all that waits in it starts.

**Test.** `AdmissionTest.theBudgetAlsoCoversWhatTheLoopSpendsOnSockets` and `workThatDoesNotQueueCannotStarveWhatDoes`. What is left has the script
`queries/spike-of-queries-makes-tables-stale.py`, which wraps the benchmark below. That script has not yet been run to its end.

**Tried in vain.** A gateway hears that ingest is behind only with a commit, and believes it for a second. Queries that starve the lanes hold that commit
up too. A change that lets the lag count on while a commit is overdue was written, but its six runs were cut off after four minutes, before
they gave a figure. It was left out, and is the next thing to measure.

**What is left.** The lag no longer drifts, but still passes 2 s. Queries yield only once ingest is behind, and what then delays it was not
profiled. The excess waits in the clients and is not refused, for the reasons in [admission.md](admission.md).

**Cost.** Fewer queries are answered during a spike, and during any backlog. The table has three runs each, in turn, on an idle machine with
32 cores.

    bin/tidemark bench overload spike --rate 1500000 --connections 4800 --nodes 6 --engine-cores 12 --samples 0 --warmup 50

| | Worst lag, s | Queries answered a second |
| --- | --- | --- |
| Before (3bf04f39) | 12.8, 14.2, 17.9 | 142,918; 137,029; 127,364 |
| With this fix alone | 2.8, 2.1, 4.5 | 123,495; 123,482; 106,316 |
