# K12: limits of sources that the manual describes (not fixed)

**Found by** the review of 14958fd2.

**How it showed.** An unknown envelope that shares one column's name gives a row of NULLs. A rejected upsert leaves its key's old
row. A record time far ahead owns a key across partitions.

**Cause.** Each is a guess that the event alone cannot settle.

**Fix.** None. A rejected upsert at least [marks its key](bug-K13-outdated-large-value.md) now.

**Test.** None.

**Tried in vain.** These were weighed, and not built. Searching every event that lacks a column would reject sound ones with a
nested field of that name. Deleting the row of a rejected upsert would lose data. Capping times by a clock would make the result
depend on when it is read.
