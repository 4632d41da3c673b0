# Locks around DDL, failing formulas and large transactions, tried by a tester

A model that had not written these changes read them, and ran them on real nodes of 1 GiB. Up to three clusters shared three CPUs of a very busy machine, so the times are rough. No answer was wrong, and no lock had two holders.

## What broke

| Find | Outcome |
| --- | --- |
| `tidemark.failures` measured a view by its number of groups, so a few wide ones were read whole for each asker. | Fixed: 128 bytes now count as a group. A shorter time limit for each step was not chosen, since a cold node would then count small views late. |
| The backfill of a replacement or of a transaction has lost its session, and waits for Kafka. No statement cancels it, and now it also keeps the lock. | Open, as R160. It needs a way to cancel a build by its name. Dropping the source frees the lock. |
| An incident gave a PostgreSQL source's lag in bytes as so many "events". | Fixed, and checked by hand only. |
| Under a pin, a large view has its present count. | The manual now says so. |

For the first, three views had 60 groups of 192 kB each. One client read the table each second, and another did point reads, in three rounds of 4 s.

| | A read of `tidemark.failures` | Each round's slowest point read |
| --- | --- | --- |
| Before | 0.17 to 0.46 s | 223 to 236 ms |
| After | Up to 0.02 s | 19 to 28 ms |

Narrow groups with very slow formulas should still cost each asker up to its second. That was read, not run.

## What held

- **Locks.** The broker was frozen under a `CREATE`, a replacement and transactions, each with a session's or a transaction's lock. Their keys stayed taken through a killed gateway, changes from three coordinators to one and back, and a kill of all nodes. Each next holder saw the finished view. A transaction with writes was given up, and freed its key. So did a dropped view, and a restored copy had all keys free. A leader that was paused for 33 s kept its backfill's key, and a `DROP` sent to it meanwhile had no effect. A backfill of 0.5.0 came through the upgrade, and took no key.
- **Failing formulas.** Twelve shapes of view had the right counts on a gateway and a serving node, under a pin, and after a replacement, a rename, `ADD COLUMN` and a drop. The table needs a grant. With one it gives every view's name and count, and no value or error.
- **Their cost.** A read of the table took 12 ms without such views, 19 ms with 45,000 groups, 56 ms with a million more and some long formulas, and 91 ms beside 150 small views. `/metrics` took 0.09 to 0.17 s. Polling beside 445,000 narrow groups left point reads at a p99 of 5 to 6 ms. No node died beside 288 MB of wide groups and 16 askers at once.
- **The console.** `/only-reads` refused a request without a login or with an unknown user, and ran nothing. Incidents named the coordinators that had been killed or paused.
- **PostgreSQL over verified TLS.** Values of up to 6.4 MB arrived whole, also after a change of key. Transactions of 400,000 rows showed whole or not at all through a terminated sender, a frozen one and a pause.
- **Restores.** After R190's error, both the `--at` that it names and a new snapshot gave the right rows. Three points from a run of eight transactions of 150,000 rows each had whole transactions.

## A transaction larger than the node

One node of 1 GiB followed two sources of one server. One took a single `INSERT` of 1.5 million rows and 1.5 GB. On the other, a client updated a row and waited until it showed.

| | First run | Second run |
| --- | --- | --- |
| From the commit until it showed, whole | 137 s | 91 s |
| The node's peak resident memory | 1,069 MiB | 1,011 MiB |
| The other source before: median, worst | 0.07 s, 0.15 s | 0.07 s, 0.18 s |
| The other source meanwhile: median, worst | 0.49 s, 3.9 s | 0.35 s, 3.8 s |

Reads gave the earlier total until then, and none was refused. The count and sums equalled PostgreSQL's. So the other source goes on, but not always within a second: both runs had a stall in which the node was silent. Whether its collector or the machine caused that is not known.

## Not tried

A cut link, for which a pause stood in. Real migration tools, a browser, and a console with passwords. The counts of views from earlier releases. A large transaction on three nodes.

## A second reading of the fix

Another model read the count by bytes, and found no counter-example. On three nodes, views with narrow groups, wide keys and wide values each showed 10, 30 and 1,000 failing groups within a second, at up to 3,000 groups and 9 MB. In one run on cold nodes, the two wide views still had their earlier count after 12 s. The rest after a count in the background allows that, but it was not shown to be the cause.

It also read the generator's fuller polls. A backfill of 200,000,007 orders, with one of three nodes killed 2 s into it, gave the count and sums that one node of 0.5.0 gave.
