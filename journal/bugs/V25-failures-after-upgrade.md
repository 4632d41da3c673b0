# V25: tidemark.failures said 0 for views of 0.1.0

**Found by** a tester of the operator's tools.

**How it showed.** After the upgrade, views that failed or skipped rows were listed with 0.

**Cause.** Release 0.1.0 did not count the rows that it skipped or stored under a key, and a missing count was shown as 0.

**Fix.** For a view of layout 0, a missing count is NULL.

**Test.** `FailuresTest`.
