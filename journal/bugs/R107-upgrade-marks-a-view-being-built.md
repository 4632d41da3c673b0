# R107: the upgrade marked a right view that was being built with its function

**Found** among the untraced leads of [the tested parts](../runs/tested-parts.md).

**How it showed.** One transaction created or replaced a function and created a view that calls it. The cluster was upgraded before the view had caught up. The view was marked as computing something else than its text.

**Cause.** [The upgrade binds each text again](R34-stored-plans-differ-from-their-text.md), and did so in the published catalog. A function that is part of a build is hidden there, so the text failed or meant the function's old version.

**Fix.** A text that is being built is bound in the catalog that its build will leave (`OutdatedPlans`). That covers plain views and functions too.

**Test.** `OutdatedPlansTest.aViewThatIsBeingBuiltIsJudgedWithTheRestOfItsTransaction`. Both cases failed before.
