# An index is a hidden view

**Problem.** Queries need look-ups and ranges by other columns than a view's key, and must see them at the same epochs as the view.

**Today.** An index is a hidden view of all of one relation's rows, stored with the chosen columns first. Backfill, replication, pins,
cancelling and replacing then work as for any view. It has the same columns as its relation, so the planner only swaps the id that it scans.
Where its rows lie has [changed since](small-reads.md#where-indexes-lie) the measurements on this page.

## Choices

I built only the chosen form of each, so the alternatives have reasons but no figures. The second and third choice hold for indexes
that 0.1.0 created. A new one lies in [a band of 16 shards](small-reads.md#where-indexes-lie), and any can be read backwards.

- **Whole rows, not keys that point to them.** Pointers would take less space, but each row found would
  cost a read on another shard, and views without a unique key have nothing to point to.
- **The first column picks the shard.** A look-up then reads one shard of 256. Ranges of that column
  read all of them, which only shards cut by range would avoid, and those need splitting and moving.
  A column with few values makes few, large shards.
- **A descending first column stays with its rows.** The store scans only forwards, so `DESC` is in the
  encoding. Such an index serves orders and ranges, which read every shard anyway, so its rows need no exchange.
- **Ranges are only hints.** The filter and the limit stay in the plan, so a bound that the column
  cannot hold, such as 2.5 for an integer, just leaves that end open.

## Measurements

`seller_revenue` had 500,000 sellers in 256 shards on three nodes, and took 450,000 orders a second,
at d65d60a. **The machine's load average from other work was 180 to 200 on 32 cores.** Medians of 12
queries from one client, in one run:

| query | no index, ms | index, ms |
| --- | --- | --- |
| `count(*) … WHERE orders = 700` | 88 | 2 |
| `WHERE orders = 400 ORDER BY seller_id LIMIT 10` | 109 | under 1 |
| `ORDER BY revenue DESC LIMIT 10` | 259 | 149 |
| `count(*) … WHERE orders BETWEEN 2000 AND 2100` | 77 | 114 |

I expected the last two to gain as much as the first two. They read a few rows from each shard instead
of 2,000, but still send 256 requests, 12 at a time, through the scans' queue. On this busy machine
that seems to be all of their time. One request for all of a node's shards was [built later](small-reads.md).

| indexes | time to build the last | freshness p50 / p99, ms |
| --- | --- | --- |
| none | | 171 / 306 |
| `(revenue DESC)` | 4.5 s | 218 / 371 |
| that and `(orders, seller_id)` | 3.3 s | 405 / 1,451 |

Both are on columns that change with every order, so each changed seller costs a delete and an insert
in an ordered table in each epoch, and for the second an exchange too.
