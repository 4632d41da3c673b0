# N5: a replacement through a view lost a deleted file's rows

Found by a model that tested release 0.6.0's history. A total fell from 210 to 10 when its view was replaced by a formula over a later view, which had been built without an expired file.

**Cause.** A view recorded where it starts in each partition, but not the files that its reader had skipped. So `Coverage` took it for whole.

**Fix.** A view stores [its gaps](../skipping-is-logged.md), and hands them on with the state that a later version keeps. A view of 0.6.0 that may have some counts as lacking any. A view with gaps can now also be replaced without `'discard'`, as one that started late in a topic can.

**Test.** `RewrittenFilesTest#aViewThatWasBuiltWithoutAFileCannotStandInForOneThatHasIt`.
