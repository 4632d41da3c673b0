# B34, pins: a granted pin could never read a view

**Found by** a tester of queries, and a review of the design. The manual had it as an exception to the promise.

**How it showed.** Beside one `UPDATE` of 400,000 rows, `pin_epoch()` returned epochs under which the table's view gave `55000` for good. 0.3.0 had not done that.

**Cause.** An epoch commits while a view has work left, and that view's rows for it are never stored. 0.4.0 let pins wait only for critical views, so that a slow view would hold up nobody.
The simulation and the fault checker had been taught to accept the error.

**Fix.** `pin_epoch()` takes only an epoch at which no table, view or index has work left (`UnfinishedRelations`). Views that are suspended or broken, and those over them, do not count, since no wait helps them.
It waits out large writes, and 10 s for views, and then gives `57P03` with the view's name. Before, its wait for a critical view had no end. Once it has met a large write it holds new ones back
until the views have caught up too, or a stream of them would starve it.

A backup and `PIN EVERY` keep the old rule. The first copies a view's stored input, and the second has just read its own query at that epoch.
The leader does not check again: it would judge the same commit record and catalog as the gateway.

**Cost.** There is no new pin while any view is behind, even one of `background` priority.

**Test.** `LockedTablesTest`, `SessionCallsTest` and `FallingBehindTest`. The simulation's referee and the checker again accept no `55000` under a pin.

**Left.** Plain reads of such a view [still wait or are refused](B34-large-change-cannot-be-read.md).

**What the fix broke.** A tester of it found two regressions.

- `tidemark backup` renewed its pin every 500 pages with a bare `pin_epoch()`, and so failed beside a view that is behind. It now uses its first statement again, and does so on the first page too, so that `BackupTest` takes that path.
- A pin counted any large write as its obstacle, so refused pins held up loads of unrelated tables. Now only a write to a table with views counts, and none while another table's view is behind. `PinsBesideLargeWritesTest` shows both, and failed in both with the old rule.
