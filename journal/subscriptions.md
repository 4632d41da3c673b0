# Where a subscription's changes come from

**Problem.** 8,000 dashboards should not have to poll. Most want a filtered join of a few rows, and some want all of a large view. None may
miss or repeat a change through a failover, or slow an epoch down.

**Today.** The gateway reads a subscription's query at two committed epochs and sends the difference. For a filter of one relation, the
shards return only the rows that changed. Subscribers of the same query share that work, and workers push nothing.

## Options

| option | verdict |
| --- | --- |
| Workers push each epoch's output changes to gateways | Not built. It puts subscribers on the epoch's path, needs its own rollback and resending, and many views are operator state with no stream of rows. Each dashboard's join would need a dataflow. |
| The gateway reads the query at two committed epochs and subtracts | Built. Exact by construction, for any query: a failed read only makes the next step longer, and a replace is one more difference. It costs the result's size for each epoch. |
| The same, but shards show only the rows that differ | Built, for filters of one relation. The undo log already names the keys, so the write path pays nothing. Behind the horizon, a shard compares all its rows instead, which is also how a pin is resumed without any state. |

Both built ways stay, each for its kind of query. One subscriber to all of `seller_revenue` at 100,000 events a second, on
4 cores, with the runs alternating:

| | further cores | behind a polling query, p50 |
| --- | --- | --- |
| Read both epochs whole (two runs) | 1.13, 1.19 | 123, 139 ms |
| Only changed rows (three runs) | 0.37, 0.27, 0.25 | 22, 16, 16 ms |

A third run of the first kind is left out: the edit that was to turn the shortcut off had not applied, which showed as two
equal results. To repeat the comparison, make `Followed.Planned.linear` false.

**Sharing.** Subscribers of one text and parameters share a feed, and each chunk of an update keeps its encoded messages, so a
further subscriber costs a copy and a write: about 10 µs for each epoch. A feed of its own costs about 27 µs for each epoch,
changed or not. My first benchmark followed sellers 1 to 8,000, who hardly sold anything, and showed 0.7 cores; the 8,000
busiest take 1.1. Asking the shards which keys changed could skip the quiet feeds. That is not built.

**Resuming.** `pin_epoch()` on another connection may pin an epoch that the stream merged into a later one. So the stream
pins for itself, and says so in a row.

**Clients shaped the rest.**
- psql prints a result only at its end, so it gets `COPY` data.
- pgjdbc waits for a full fetch, so a portal suspends early when the stream runs dry.
- I first refused `SUBSCRIBE` after a transaction's first query, whose epoch would have stayed held for days. asyncpg runs
  such a query by itself to look up an array type, so now the transaction gives its epoch up.

**How it is checked.** A stream is compared with queries at its own pins while nodes are killed, and the store's list of changed rows with a model through
evictions, restarts and transfers. In one further run, six subscribers resumed from their pins through three kills, three pauses
of 8 s, a kill of all nodes and a replace. All 70 pinned results were right.

## A resumed stream began one epoch early

The fault checker saw it three times in two runs, once with no fault. A newcomer joined a shared feed as soon as that had
reached the newcomer's own epoch. For `AFTER N` that epoch is the pin, so a confirmation that was already under way could admit
it to an epoch older than one that another gateway had served. A newcomer now waits for a round that began after it came,
as a query does. Our own tests had compared rows with their epochs, and those were right.
