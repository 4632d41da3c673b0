# L12: COPY FROM stored a column's default where the data said NULL

**Found by.** A tester of writes, and a tester of clients.

**How it showed.** An export that was loaded again had other values, and a NULL for a `NOT NULL DEFAULT` column was accepted.

**Cause.** `CopyReader` added nothing for a NULL field, and then filled every column that was short with its default.

**Fix.** A NULL field adds a NULL, so only the columns outside the list are short. Rows that were loaded earlier cannot be told
from rows that really held the default.

**Test.** `CopyFormatTest.onlyColumnsOutsideTheListGetTheirDefaults`.
