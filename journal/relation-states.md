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
