# Where the manual promised less

**Problem.** Tidemark was built to promise five things: each event counts once, a query reads one epoch and epochs never go back, tables are fresh within 2 s or
else the cluster pushes back, reprocessing is atomic, and a pin lasts 10 minutes. A review of release 0.2.0 found eleven places where the manual narrowed these with a caveat.

**Today.** The promises stand as they were. Each caveat is gone, cannot go, or is a [known issue](../docs/known-issues.md), but for one missed goal of speed in W6.

| | The caveat | What became of it |
| --- | --- | --- |
| W1 | Coordinators with old disks may go back to an earlier epoch. | They now wait or stop once they hear a node that knows better. Until then they have the very bytes of a sound cluster, so the rest cannot go. It is listed as [L4](bugs/L4-sole-coordinator-old-disk.md) and [L5](bugs/L5-mixed-histories.md). |
| W2 | Reads wait or fail during a large write or a burst. | Known issue [B34](bugs/B34-large-change-cannot-be-read.md). No part of such a change is ever shown. |
| W3 | Large writes, bursts and backfills make other views less fresh. | [Large writes now give way](bugs/B3-large-write-makes-views-stale.md), and a backfill pauses at 0.6 s. Whatever passes 2 s is known issue [B4](bugs/B4-freshness-in-the-fault-checker.md). |
| W4 | Small or cold machines, and the time after a restart of all nodes, are not fresh. | Known issue B4. The fault checker still exempts the load's first 10 s. |
| W5 | A spike of queries waits, and delays the tables. | The lag no longer drifts. The rest is known issue [B2](bugs/B2-spike-makes-tables-stale.md). |
| W6 | Under overload the tables never caught up. | Cannot go while more events arrive than the CPUs can take. They wait in Kafka, which is the promised way to push back. |
| | A node exits if its heap runs out. | The exit stays, since [a shard could otherwise be left half changed](containing-failures.md#suspending-a-view). Any load that causes it is a bug, and [those that were found](bugs/README.md#nodes-that-run-out-of-memory) have their pages. |
| | 1,000 small workers did not keep up. | **Still so, as far as is known.** It is [a missed goal](runs/performance-up-to-0.5.0.md#1000-workers) and one of the README's limits. It takes 100 machines to show, so it was not run again and has no expected failure. |
| W7 | A first view is published incomplete after 15 s of outage. | [Gone](bugs/Q14-first-view-after-outage.md). |
| | A suspended view gives `55000`, which clients do not retry. | Cannot go: a view is first slowed, with `57P03`, and is suspended only if it fails even so. A retry could then never succeed, and running it on would stop all commits. One needless suspension is known issue [L7](bugs/L7-suspension-loses-totals.md). |
| W8 | Pins are limited, and each can take as much disk as the live data. | Cannot go. A pin must keep every row that changes under it, so storage is bounded only if new pins can be refused. They get `53000`, and those that were granted last. |
| | `pin_epoch()` waits for a large write. | Known issue B34. |
| W9 | Another client's release may end a pin. | [Gone](bugs/B10-release-ends-anothers-pin.md) for the session that took it, for its last four pins. Otherwise an administrator's release counts, since nothing tells it from a pool that gives its own pin back. |
| | A restore loses all pins. | Cannot go. A backup holds one epoch and starts a new cluster. The pins of the old one are untouched. |
| W10 | Data is lost with too many disks. | Cannot go if no disk has it. If a running worker knows of it, the cluster waits, as in W1. `--lost-coordinators` is the operator's word to go on, and [holds for one loss](bugs/L6-stale-lost-coordinators.md). |
| W11 | On a disk that is full to the last byte, `DROP` may not commit. | It [now commits in the reserve](bugs/H4-full-disk-drop-hangs.md). Known issues [H26](bugs/H26-old-versions-fill-the-disk.md) and [B35](bugs/B35-commits-use-up-the-reserve.md) are left. |

The README had named W3 to W5 among its limits, as if they were choices. They are now only among its known issues.
