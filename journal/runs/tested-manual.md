# The manual, as a newcomer

A model that had written none of the code followed the README and the manual at 2d93fc865. Each cluster had three nodes of 1 GiB on three busy CPUs, so no times were judged.
**No answer was wrong.** The upgrade lacked a step, and two displays mislead for a moment.

## What held

Release 0.5.0 read 6,000 payments and an upsert topic from Kafka, part of them sent during the stop. It had sums, a ranking, a join, a closing `TUMBLE`, a `HOP`, a window function with an index, a user, both kinds of backup,
and a sink whose topic a source read back. A separate program computed all rows of eight queries.

| Step | Result |
| --- | --- |
| Getting started, with other ports and 1 GiB | The replaced view equalled a second view's sums. The pin gave the old figures, and the wiped node the new ones. |
| `cluster restart` from the new release | It refused, and stopped nothing. |
| The upgrade with a full stop | Both upsert sources were marked, as the changelog says. After `ACCEPT STATE` all rows were right, the sink's too, and the user had the same rights. |
| A continuous backup in a folder, restored with `--at` and `--paused` beside its original | It had that moment's rows, and a table that was dropped later. |
| The newest point, with the original stopped | The sink and the backup resumed, and all rows were right. When the original returned, its own two stopped and said why. |
| 0.5.0's continuous backup in the new release, and its single copy in 0.5.0 | Both caught up with right rows. |
| 0.5.0 started on the upgraded folders by mistake | Its nodes stopped. The new release then opened them, with right rows. |

## What misled

| Where | What | Now |
| --- | --- | --- |
| Upgrading | Step 3 pauses a continuous backup for good, and no step made another. | Step 9 does. |
| Upgrading | A node was said to name the file that it cannot read. 0.5.0 named "the coordinators' state", above a stack trace. | The page says less. |
| Getting started | For a second after its kill, a node shows as `up` and then `catching up`, which is when the page asks. | The page says so. |
| `tidemark.sources` | Just after a restore with `--paused`, the sources showed as `unreachable`, and later as `paused`. By the code, the former wins whenever the leader has no answer from the brokers. | The page on backups says so. |
| The guarantees | They had twelve epochs a second, where busy lanes now have five. | Mended |
| The changelog | Refusals and costs lay among the features, and two measured slowdowns were missing. Two sentences were about faults of code that was never released. | Refusals and costs come first. Apart from links, its older sections equal those of 0.5.0. |

## Not tried

S3, credentials, several hosts, the demo, a release archive, a lost region, taking a table back with `COPY`, and upgrades from before 0.5.0.
