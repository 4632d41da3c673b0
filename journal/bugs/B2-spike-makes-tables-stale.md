# B2: a spike of queries made the tables stale

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** Under ten times the queries, on six nodes that shared 12 cores, the lag rose to 13 to 18 s.

**Cause.** While ingest is behind, a gateway's loops are to keep to a third of the CPUs. Only the slices that start statements counted, and
only those of a full millisecond. Most of a short query's cost is in its sockets.

**Fix.** `Admission` counts all of the loop's CPU time, and starts nothing while that is over the budget.

A tester found that this let busy transactions, which do not queue, starve all other statements. So once the queue has rested for 100 ms without
paying the debt, all that waits in it starts.

**Test.** `AdmissionTest.theBudgetAlsoCoversWhatTheLoopSpendsOnSockets` and `workThatDoesNotQueueCannotStarveWhatDoes`. What is left has the script
`queries/spike-of-queries-makes-tables-stale.py`, which wraps the benchmark below. That script needs over 12 CPUs to itself, and has not yet been run to its end.

**Tried in vain.** A gateway hears that ingest is behind only with a commit, and believes it for a second. Queries that starve the lanes hold that commit
up too. A change that lets the lag count on once a commit is 0.5 s overdue was measured at a sixth of the size, three times in turn. One node had two CPUs of a very busy machine,
and the clients a third. Kafka's producer starved on that one, so the events came from the generator.

    bin/tidemark bench overload spike --rate 250000 --connections 800 --keys 3000000 --nodes 1 --engine-cores 2 --generator --samples 0 --warmup 50

| | Worst lag, s | Answered a second, of 50,000 | p99 of the answered, s |
| --- | --- | --- | --- |
| 14a1b067 | 4.89, 1.24, 1.15 | 36,207; 37,187; 36,283 | 18.2, 16.7, 17.7 |
| With that change | 0.82, 0.90, 0.83 | 38,443; 36,348; 39,009 | 14.4, 17.7, 14.2 |

It gains about 0.3 s here. The one run that missed 2 s had commits 1.4 to 1.9 s apart in the spike's first six seconds, while it answered only half as many queries
as later. So queries seem to have been yielding already, and three runs do not show that the change prevents such a miss. It was left out, also because a commit is overdue after any
node's failure too. Queries would then be held to a third of the CPUs, or wait for a strained worker, just when reads are promised to go on. It does nothing for the wait.

**What is left.** The lag no longer drifts, but still passes 2 s. Queries yield only once ingest is behind, and what then delays it was not
profiled. The excess waits in the clients and is not refused, for the reasons in [admission.md](../admission.md).

**Cost.** Fewer queries are answered during a spike, and during any backlog. The table has three runs each, in turn, on an idle machine with
32 cores.

    bin/tidemark bench overload spike --rate 1500000 --connections 4800 --nodes 6 --engine-cores 12 --samples 0 --warmup 50

| | Worst lag, s | Queries answered a second |
| --- | --- | --- |
| Before (3bf04f39) | 12.8, 14.2, 17.9 | 142,918; 137,029; 127,364 |
| With this fix alone | 2.8, 2.1, 4.5 | 123,495; 123,482; 106,316 |

**Not traced again.** Its reproduction needs 32 idle processors, which the work on 0.5.0 has not had so far.
