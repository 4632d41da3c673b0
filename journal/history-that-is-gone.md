# History that Kafka no longer has

**Problem.** Replacing a view builds it and its dependents again from Kafka. When retention had removed events, a dependent whose stored
text said `history = 'available'` was rebuilt from what was left. Its lifetime revenue fell from 1000 to 50, with no error.

**Today.** Each view records the offsets from which it counts, and its next version starts exactly there. A replacement that would count
less fails, unless the statement itself says `history = 'discard'`. `BackfillStarts` makes the decision. Many replacements now [keep the old
state](keeping-state.md), and need no history at all.

## Where the starts are kept

| option | for | against |
| --- | --- | --- |
| Nowhere: a replacement always needs the source's beginning | No new stored field. | A view that started late could never be replaced without `discard`, even with all of its events still there. |
| In each commit record, beside the source's offsets | Pins and backups get them for free. | Once retention has struck, every new view starts late. That is views times partitions of numbers, five times a second. |
| **In the catalog, by a log record when the build starts** (built) | Written once. Pins and backups have the catalog too. | One more catalog version for a view that starts late. |

None of these was measured; the sizes decided. The record is appended before the commit of the first epoch that uses it, so
no committed build lacks it. A build that is rolled back before that commit starts again and overwrites it.

Views of 0.1.0 have no record. They count as having started at the source's beginning, which errs towards refusing.

## Other ways to lose events

Checking only the offsets that a view reads for itself was my first design. Three ways round it came from asking what a user
does after the refusal:

- They create a view with `available`, and point the old view at that.
- They create a second source on the topic, which begins at what is left, and point the old view at that.
- The topic is compacted, so its start never moves while its events go.

So the check compares all that the old and the new version count through any views, by the topic's id and not by the source.
Compaction leaves no trace that can be told from a transaction's markers without reading the log, so a replacement that reads a
compacted topic again is refused outright. Counting the live reader's events and comparing at the switch would refuse less; it is not built.

An upsert topic's start also says nothing by itself. `cleanup.policy` tells whether keys can have gone with it.

## Rejected events

They are rows of one table in chunks, and name their source only by text.

| option | for | against |
| --- | --- | --- |
| A table for each source | A drop costs nothing. | Rows stored by 0.1.0 could never be deleted, and materialized views over the table would need a changing union of inputs. |
| Filtering reads by the source's id | Small. | The payloads stay on disk and in backups. |
| **Sweeping each shard in the epoch of the drop** (built) | Covers old rows, and changes no layout. | That epoch reads all rejected events. |

A shard stores the ids of the sources that its rows belong to, so a drop and a create that reach workers in one epoch are still told apart.

The sweep first told nobody, so a user's view over the table kept a dropped source's payloads. Such views are now compiled for an input
that retracts, and the sweep sends them the deleted rows. The table itself keeps its layout. A view that 0.1.0 stored has state that
only grows (a `max` keeps one value), so it fails with a request for `CREATE OR REPLACE` once a row is deleted under it. Refusing the
`DROP SOURCE` instead would have missed sources that were dropped before the upgrade.
