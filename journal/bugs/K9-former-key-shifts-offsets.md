# K9: a second row for one record shifted `offset_column`

**Found by** the review of 14958fd2.

**How it showed.** With a binary key that 0.1.0 had misread, later records got wrong offsets, or the source stopped.

**Cause.** `RecordColumns` took each record to make one row, but such a key also makes a delete.

**Fix.** An upsert's rows are matched with their records by partition and offset.

**Test.** `old-binary-key-with-offsets.case`.
