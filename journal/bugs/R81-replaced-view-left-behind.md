# R81: a view was left behind while it was being replaced

**Found by** two tests of `ReplaceTest`, in one of three runs on full processors.

**How it showed.** A plain aggregate gave `57P03` during its replacement, although the old version is promised to stay readable until the switch.

**Cause.** Nothing kept `PacedViews` from storing such a view's input. Why it was paced is not proven, since the nodes' logs were not kept. By reading, `CostlyViews` blamed it
for a backlog that grew beside the backfill.

**Fix.** A view that is level stores no input for its cost while it is being replaced. A backlog that grows during a build counts only against a view that costs far more than the others.

**Not taken.** Making the test's views critical would have hidden it.

**Test.** `ReplacedViewsTest` drives both rules without a clock. `ReplaceTest` is unchanged, and shows the bug only at times.

**What the first fix missed.** The new test failed in two more ways. A view that the replaced one reads could still be left behind, and take it along. And the growth beside a backfill counted
again in the epoch after the build had ended, which fits the test that failed after a cancel. Both are fixed: inputs are spared too, and growth counts only over 5 s without a build.

**What the first fix broke.** A tester of the epochs replaced a costly background view, and a critical view of its source became 45 s stale: the old version could never fall behind. Now it is spared only
what the backfill causes. It is blamed if the backlog lasts while backfills give way, or if it takes a second of an epoch by itself. That case of `ReplacedViewsTest` failed first.
The tester's script then gave 4.0 s. Just before this change it gave 5.2 s on our CPUs, so it proves little.

**Cost.** A costly view is noticed a second or two later while it is being replaced. If it is too slow for its input, it gives `57P03` before the switch.
