# N37: old and new views differed after a column of files was widened

Found by a model that tested release 0.6.0's history. A view that was built while an added column was narrow kept the default for a large value. And a text that had fitted by losing its last spaces had them in new views only.

**Cause.** Both had been mended for Kafka alone.

**Fix.** A source of files records `former_lengths`, and cuts by them. Its readers do not report that they have dropped a large value, so it is always taken to have: widening an added column reads the files again for the views that use it, and fails if they are gone. A report would spare that in the usual case, but needs a state of its own in each commit, and would say nothing of 0.6.0's views.

**Test.** `RewrittenFilesTest#oldAndNewViewsAgreeAfterAColumnIsWidened`.

**Left.** A source that 0.6.0 has widened keeps no trace of that, so its views are not marked.
