# L10: an interrupted growth left one coordinator

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** `cluster up --nodes 3` on one node was interrupted and run again. It succeeded with one coordinator, so one lost folder
lost the cluster.

**Cause.** The size was recorded first, and only a change of size led to `set_coordinators`.

**Fix.** Every `cluster up` finishes the growth if the description still has one coordinator and three nodes, and records the three
coordinators last. That also mends folders which are in this state already.

**Test.** `MembershipTest.aGrowthThatWasInterruptedIsFinishedByTheNextCommand`.
