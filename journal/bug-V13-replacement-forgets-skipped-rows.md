# V13: `tidemark.skipped_rows` forgot a table's rows after a replacement

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** A failing row of a table was not listed after `on_error = 'skip'` had been switched on.

**Cause.** The list belongs to one version, and rows that a kept operator had met never came to the new one.

**Fix.** A view that skips builds again each operator whose rows can fail and be retracted, unless that would take a source's
history. Rows that are never retracted, such as pairs of events, now get an example as events do. Still open: where such an
operator is kept to spare history, as in a join of events with a table, its earlier rows are counted in `tidemark.failures` but
not listed.

**Test.** `KeptStateTest.theSkippedRowsOfATableAreListedAfterAReplacement`.

**Cost.** Such replacements read their tables and views again.
