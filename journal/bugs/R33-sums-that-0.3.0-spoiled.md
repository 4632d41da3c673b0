# R33: sums that 0.3.0 had spoiled were served unmarked

**Found by** a tester of upgrades.

**How it showed.** 0.3.0 left 3,763 of 6,000 sums at 100 for 1. After the upgrade they were served, and a replacement kept them.

**Cause.** 771d5231 fixed the bug, and left its state alone.

| Option | Why, or why not |
| --- | --- |
| Mark by the definition, as other defects are | That is every sum by a text key over a table or a join, for a bug that takes 8 MiB of long groups in one shard and epoch. Nothing says which release filled an operator, so views of 0.4.0 would be marked too. |
| Compare each view with its query, or build it again | Impossible for views over events that Kafka has lost, and it holds the others' reads up for long. |
| **Suspect by the definition, and confirm by the stored groups** | Chosen. |

**Fix.** `SplitSums` suspects the aggregates that can have long records. In the first epoch `LongGroups` reads their groups, and the leader then turns each
suspicion into a mark or drops it. Nothing is served before that. It runs for folders and backups of 0.4.0 too.

A tester of the fix found two faults in its first form. It overlooked the long values of `DISTINCT`, which lie in side tables. And it never settled the suspicion of a view that
only a pin still had, so that pin gave `55000`. Such views are no longer suspected. A first limit of 256 KiB for a shard also marked a right view of 64 rows in the stored clusters, so it is 1 MiB.

**Test.** `StoredLongGroupsTest`, and `UpgradeTest.aViewThatOnlyAnEarlierCatalogHasIsNotSuspected`.

**Cost.** After the upgrade, a cluster with such an aggregate answers only once an epoch has committed, which reads those groups once. Right views with many long keys are marked too.

## When the long groups have gone

Such a view has the very shape of one that never had any, so only its input can tell. The first epoch now [computes that again](V51-zones-within-texts.md). A row and its group lie in different shards,
so each shard reports a `TotalsChecksum`: its groups' totals less its rows' shares, each times a hash of the key, modulo a prime. The view is marked unless these add up to zero.

**Test.** The reproduction failed before, and passed with it. `OldTotalsTest` sets groups back under six kinds of input. `RandomViewsTest` looks for marks on right views, and 1,500 seeds gave none.

**A fault of this fix.** At first each suspicion could read 2 million rows. A tester of the upgrade had 20 views of 0.4.0 over a table of a million rows: the first epoch was rolled back again and again, and nothing was served for over four minutes.
All checks of a lane now share 3 s (`ReplayBudget`). And a graph does tell that 0.4.0 compiled it, by its optimizations, so the operators that such a view has filled itself are no longer suspected.

**Cost.** The first epoch after an upgrade takes some 3 s longer. Whether a large input is read to its end depends on the machine.

## Sums of floats

We had held that no checksum fits them, since they are rounded. But only a read rounds: every release has stored the exact sum of the finite terms, and each float is an exact decimal.
The check now reads that sum unrounded (`AggregateSpec.unrounded`). Three new cases of `OldTotalsTest` failed without this.

**What is left.** Input that has failing rows, or cannot be read again, is not compared. The reproduction now has a failing row. Events that no join has stored are gone, and a failed row's share is not known. Marking all of these would fail many right views for a bug that took megabytes of keys in one epoch.
