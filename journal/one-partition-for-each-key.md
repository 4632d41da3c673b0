# One partition for each key

**The problem.** An upsert key whose records lie in two partitions has no order but the records' times. A fast clock kept an old row (K12), and so did a tie within a millisecond (R97).
Four fixes each added a rule about which times to believe, and each had an edge. The log is the same whether the later time is true or false, so no rule can be right.

**The decision.** A source stops at a key in a second partition. `key_order = 'record_time'` supplies the missing fact, and then every time is believed. A tie that no positions break leaves the row unknown,
unless both records are equal. `FalseTimes` is gone, and so is the reader's note of when it saw a record arrive.

## How the source stops

A reader does not know where a key has been. Only the operator with the stored row does, and by then the epoch's offsets have passed the record.

| Option | Verdict |
| --- | --- |
| **Fail the epoch, log the stop and roll back** | Chosen. It is the path of any failed view. The epoch is never sealed, so a leader that dies before it has logged the stop leaves the next one to meet the same record. It costs all views one rollback, and the source's other records of that epoch wait too. |
| Commit the record, mark its row, and stop afterwards | It needs no rollback, but `ALTER` would have to find and mend the marked rows. |
| Keep the record in the operator's queue | The offsets would say that it is counted, and every read of the source would be refused. |
| A table of keys in each reader | Partitions have different readers. |

- A source that is behind may have the record in its queue already, with its offset committed. It would then fail every epoch, so the leader halts the queue for as long as that stop lasts. Reads get `57P03` meanwhile.
- A trial read cannot see the conflict, so `RESUME` goes by the kind of the stop, and is refused until the option is set.
- Tombstones and rejected records count like rows. Two deletes agree, and excusing them was considered. But the key stores one partition, so a later insert there would beat the other delete unnoticed.
- Every release has stored each key's partition and greatest time, so old rows need no migration, and the option can be set at any time.

## Ties

Equal records are not the end of a tie. After A in partition 0 and A in partition 1, a B of that millisecond in partition 1 may still be older than the first A. So the key remembers that it is tied, as the complement of its
partition's number, until a later time comes. The note's flags are all taken, and old rows have no note.

The partitions' numbers now decide nothing. So a large value that an update left out is unknown if two partitions lend it in one millisecond and the first lender's position is no longer at hand. That used to be right when the key moved up.

Which orders of reading leave a tied key unknown can differ, but none gives a wrong row. `UpsertSourceTest` checks that against a model, over 3,000 random records.

## What it costs

- `UpsertRunner` knows only offsets. A key with records of two partitions in one epoch takes the slower path of `PartialUpdates`, as most keys do if a producer sends no record keys. That was not timed.
- Under the option, a record that is dated years ahead keeps its key in its partition until then.

**Tests.** `KeyOrderTest`, `UpsertSourceTest`, `TiedTimesTest` and `ViewFailuresTest`.
