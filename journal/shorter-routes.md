# Shorter routes, and the fixed cost of an epoch

**Problem.** At 1,000 workers an epoch took 21 hops, and cost each worker 8 ms of CPU time before any event.

## Routes

| Change | What it gains, counted |
| --- | --- |
| Only members with partitions end stage 0. Rows from any other fail the epoch. | With 192 readers among 1,000, 2,216 messages instead of 3,024. A late worker that reads nothing no longer delays everybody's stage 1. Without sources, stage 0 takes no message. |
| Rows for at most twice as many members as there are groups skip the second relay, and from as few senders the first too. | A funnelled ranking takes three hops instead of six. An aggregate without keys takes two instead of three. |
| Stages between which a worker neither sends nor waits run in one turn of its lanes. | One turn less for the ranking's worker, behind which it would apply others' deltas. |

None was timed by itself.

**A funnel by the sending shard** was the plan, and would take two hops. It needs a new stored distribution, so only new views would gain, and routes that are not all-to-all. The rule above gives three of its four hops to every view, old ones too, so it was not built.

## The fixed cost

Twelve small workers took 30,000 events a second on four CPUs of a busy machine, with 256 shards. An epoch cost each 12 ms: 5.7 on the lane, and 4.1 on the control loop.

| Share of the control loop's samples | |
| --- | --- |
| The kernel | 23% |
| Encoding and decoding messages | 21% |
| Making and sending reports, with their part of the above | 18% |
| Going through all replicas, for reports and the fsync | 6% |

We had hoped for one large part, and found none. Removing the last row would save a worker 2%. The cost follows the number of messages, and each worker sends each other one two in every epoch.

So epochs now last 10 ms for each member, from 80 ms to the 200 at which groups begin. Up to eight workers nothing changes. One run each of those twelve, with every answer right:

| Epoch | Cores | Lanes | Control loops | Freshness p50 and p99, ms |
| --- | --- | --- | --- | --- |
| 80 ms | 1.83 | 0.86 | 0.62 | 95, 255 |
| 120 ms | 1.45 | 0.58 | 0.48 | 122, 249 |

That is a trade and no saving: an epoch costs what it did. A write still ends its epoch at once.
