# The state of a relation

Table locks, backlogs and lasting failures were all `ViewError`s, told apart by their English text. That text is stored in commit records and backups.
Rewording "a large write is being applied" would have left a restored table locked for good, since the release would no longer cancel the lock.

**Today** each `ViewError` has a `RelationState`, and counts of work cancel by that state. `RelationStates` works out one state for each relation, from an
epoch's errors and its catalog's suspensions. `UntypedErrors` classifies what releases up to 0.3.0 stored, as it is decoded.

| Option | Outcome |
| --- | --- |
| Two types, `RowError` and a sealed `RelationState`, in two lists | About 40 files pass the one list on, and both kinds are counted, merged and inherited by a replacement in the same way. |
| A sealed `ViewError` | Stored records have no tag for a variant, and a stored field may not be removed. Every commit record, snapshot and `KeptState` would need migrating. |
| One new field, an enum | Chosen. No state has data of its own besides its message, and an absent field marks an old record exactly. |

An absent enum reads as its first constant. Making that "rows fail", and classifying those by text, would have kept the hazard for new rows. So the field is nullable in the stored form.

Suspensions are still stored in the catalog, and slowed views are still known only to the leader, since neither is a count of an epoch's changes.

## The other matches on text

| What went by a message | What it goes by now |
| --- | --- |
| Tolerating a shortage of heap | `FailureCause`, in the worker's report |
| Hiding a view's values from restricted users, and telling drivers to prepare again | `SqlException.Origin`, which a worker's `Outcome.Failed` carries too |
| Refusing `RESUME` after compaction, and failing a build but not its source | `SourceFailure.Kind`. Three stored types have one string for a stopped source, so the kind's name is stored in front of the message. |
| Letting a view start before its topic exists | A field of `SourceMonitor.Unreachable` |

`RejectionReasons` still reads the reasons that release 0.1.0 stored with its rejected events. Failing rows are still grouped by their message, but only for display: their total is exact in any words.
