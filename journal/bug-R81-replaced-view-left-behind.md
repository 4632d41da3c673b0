# R81: a view was left behind while it was being replaced

**Found by** two tests of `ReplaceTest`, in one of three runs on full processors.

**How it showed.** A plain aggregate gave `57P03` during its replacement, although the old version is promised to stay readable until the switch.

**Cause.** Nothing kept `PacedViews` from storing such a view's input. Why it was paced is not proven, since the nodes' logs were not kept. By reading, `CostlyViews` blamed it
for a backlog that grew beside the backfill.

**Fix.** A view that is level stores no input for its cost while it is being replaced. A backlog that grows during a build counts only against a view that costs far more than the others.

**Not taken.** Making the test's views critical would have hidden it.

**Test.** `ReplaceTest`, unchanged. It shows the bug only at times.

**Cost.** A costly view that has not yet fallen behind delays others for as long as its replacement takes, and a moderately costly one does during any backfill.
