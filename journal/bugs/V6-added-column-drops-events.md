# V6: ADD COLUMN made a backfill drop counted events

**Found by** the review of 14958fd2.

**How it showed.** After `ADD COLUMN channel integer`, a replacement cut revenue from 1000 to 100, since nine old events had text
in that field.

**Cause.** The backfill rejected earlier events for a column that they had been accepted without.

**Fix.** A replay knows [which events were accepted](K14-replay-judges-anew.md). For those, a field that does not fit an added
column gives the column's default, and the event is not searched for an envelope again. Where the verdict is not known, the audit
fails the build.

**Test.** `replay-after-added-column.case`.
