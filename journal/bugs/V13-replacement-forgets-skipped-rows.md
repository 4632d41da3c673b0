# V13: `tidemark.skipped_rows` forgot a table's rows after a replacement

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** A failing row of a table was not listed after `on_error = 'skip'` had been switched on.

**Cause.** The list belongs to one version, and rows that a kept operator had met never came to the new one.

**Fix.** A view that skips builds again each operator whose rows can fail and be retracted, unless that would take a source's
history. Rows that are never retracted, such as pairs of events, now get an example as events do. Where such an
operator is kept to spare history, as in a join of events with a table, its earlier rows have an example too. It is listed for as
long as the view skips more rows than it lists, so it goes with the last of them.

**Test.** `KeptStateTest.theSkippedRowsOfATableAreListedAfterAReplacement`, `replace-lists-skipped-rows-of-a-join.case`.

**Considered.** The old version's list cannot be taken over, since it does not say at which operator a row failed. A version that
did not skip has no list at all, and a join cannot make its pairs again from its state.

**Cost.** Such replacements read their tables and views again.
