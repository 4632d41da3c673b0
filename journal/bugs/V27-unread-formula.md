# V27: a formula failed the views and indexes that did not read it

**Found by** a tester of bursts and replacements.

**How it showed.** A group whose `mean` divided by zero was missing from a dependent that summed only `revenue`, or failed its
reads. `CREATE INDEX` made a query fail that had worked.

**Cause.** An aggregate's table was decoded once, with all columns, for all its readers. A query decodes only those that it needs.

**Fix.** For a failed group, `GroupReader` also tells which columns can be read alone. A route that needs no others gets a sound
row, and `SentRows` reads the same columns. An index stores the sound columns with the error, and fails only the reads of the
rest. Only views of layout 2 do so. Stored views keep their rules, and so take back each row as they got it. A replacement moves
an operator to layout 2 only if no row has failed there.

**Test.** `UnreachedErrorsTest.aFormulaFailsOnlyTheViewsThatReadIt`, `aStoredViewTakesAFailedGroupBackAsItGotItAndCanBeReplaced`
and `FailedRowsTest`.

**Cost.** A new layout version, and one more bit in an index's failed rows.
