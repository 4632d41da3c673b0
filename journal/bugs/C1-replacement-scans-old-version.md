# C1: a replacement under a left join of two aggregates halted all nodes

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** After `CREATE OR REPLACE` of a view that a dependent aggregated and left-joined to another aggregate, every
node died, and again at each restart.

**Cause.** Such a join is stored as one merged aggregate. To keep its left half, `PlanFitter` put the whole old join into the new
plan, with its scan of the old version. Publishing removed that version, and no worker could compile the catalog.

**Fix.** A fitted plan may scan only what the query as written scans; `PlanFitter.fits` drops any other. So that the left half
still needs no history, `Disarming` cuts the unused half off from its input (`SeveredRows`). Its accumulators stay in the groups,
and nothing reads them. Starting a cluster that is already halted is part of the catalog's own rules.

**Test.** `KeptStateTest.aDependentThatJoinsTwoAggregatesReadsOnlyTheNewVersion`.

**Cost.** A half that has been cut off needs its input again if a later version shows it.
