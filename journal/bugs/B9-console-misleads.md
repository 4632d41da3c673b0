# B9: the console misled

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** A suspended or failing view looked healthy. A run that committed and then failed showed only the error. A nested comment
hid `BEGIN`, and the lost update was "Done".

**Cause.** The overview did not read those columns, JDBC drops all results at an error, and a pattern stood in for the lexer.

**Fix.** The overview lists such views as trouble. `Results` takes the driver's results one by one, and its error tells of an earlier
`COMMIT`. The first word comes from the product's lexer.

**Test.** `ConsoleTest`, in a browser. It has a failing view, but no suspended one.

**Cost.** The overview also needs the right to `tidemark.failures`.

**Siblings.** A tester of this fix found two more ways in which a failed run had committed. The driver commits by itself after 255 statements,
so a run of over 250 is refused. It also hangs up on a result that is too large, so that error now says that changes may have taken effect
(`ConsoleTest.aRunThatFailsHasNoEffectOrSaysThatItMay`).
