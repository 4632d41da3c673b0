# V20: reordering a view's columns got a dependent suspended

**Found by.** A tester of views.

**How it showed.** A dependent with a failing row was suspended when that row's group next changed.

**Cause.** A stored row that has failed is named by its input's columns in their order. The dependent's table was kept, so the
retraction had another key.

**Fix.** `NodeLikeness.failAlike` tells this case apart, and such a table is kept only if it has no failed row. Otherwise it is
filled again from the view.

**Test.** `KeptStateTest.aDependentTakesBackAFailedRowAfterItsInputsColumnsAreReordered`.
