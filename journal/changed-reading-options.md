# A backfill across a changed unit or encoding

**The problem.** After `ALTER SOURCE` had changed `timestamp_unit` or `binary_handling_mode`, a backfill read the earlier events by the new value (K42).
A time in 1965 moved to the end of 1969, and `deadbeef` became six bytes. The [check of each number](ambiguous-values.md) caught only times from 1980 to 2100.

**The decision.** The first epoch under new values commits the source's offsets with them (`ReadingChange`). A build fails if it starts before those
offsets and uses a column that a former value read differently. This is checked in each of its epochs, since `ALTER` can come in the middle of one.

| Option | Verdict |
| --- | --- |
| Read each range of offsets by its own value | A wrong unit could never be corrected, and every decoder would need a parser for each range. |
| Read each value by all former options, and reject it if they differ | Hexadecimal is always base64 too, so later events would fail for ever. A backfill also cannot always tell that its source has accepted an event, and `history = 'available'` would skip the rejected ones in silence. |
| Let `history = 'available'` start after the change | Someone who corrects a unit and builds a view again would get an empty one. |
| Refuse, until the user clears the former values | Chosen. A correction and a producer's change look alike, so the user says which it is. |

Only the last was built. It costs one list of offsets in each commit, for a source with former values alone.

**Needless refusals.** Both options share the offsets of the latest change, and setting an option for the first time counts as a change, unless the source
has accepted no event yet. Clearing the list ends either refusal.

**What cannot be told apart.** If `ALTER` and the producer change at different offsets, the live reader misreads what lies between, unless a number is
implausible. That is [a known issue](bugs/K42-value-of-a-former-unit.md).

**Tests.** `changed-reading-options.case` and `timestamp-units.case`.
