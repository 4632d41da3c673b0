# Which record of an upsert key wins

**Problem.** Kafka's offsets order a key's records only within a partition. After partitions are added, a key has records in two, and
different workers read them in any order. The result must not depend on that order, or a replay after a crash could differ.

**Today.** The partition that has the key's greatest record time owns the key, and its last offset wins. A deleted key keeps a tombstone for
good.

## The first rule

The first rule stored the winner's partition and time with its row. It forgot a deleted key, so an older record that came later from the
other partition brought the row back. Reading it again showed a second fault: record times need not rise within a partition, and then the
result depended on how the partitions interleaved.

## Options
| rule | state for a deleted key | independent of the order of reading |
| --- | --- | --- |
| the later time wins between partitions, and tombstones are forgotten | none | no |
| the same, and tombstones expire after some time | for that time | only if no partition trails by more |
| the last record of each partition is kept, and the latest of those wins | an entry for each partition | yes |
| **the partition with the key's greatest time owns it, and its last offset wins** | one tombstone | yes |

## Choice
We chose the last rule. A maximum does not depend on order, and it only rises, so a partition that has lost can win again only with a
new record, which is then its last. One partition and one time are all that a key must remember.

Tombstones have a table of their own, which readers of the rows never see. They never expire: producers set record
times, so no age makes forgetting safe. They cost a second probe for each changed key, and are evicted like any rows.

## What was wrong at first
The first fix picked each key's winner within the epoch, and then compared that with the stored record. A seeded test
against a plain model failed on its 66th record: the epoch's winner lost to the stored time, and hid a later offset of
the owning partition. The owner must be found first, from the stored record and the whole epoch.
