# N252: an upsert was refused if its cheap rows came first

**Found by** the tester of writes, in the fix of [N162](N162-one-costly-row.md). No release has it.

**How it showed.** 63 short rows and then 32 that took 0.1 s each got `54000`. The opposite order worked.

**Cause.** Cheap rows let a run grow to 32 rows, and the limit of 1 s held for the run.

**Fix.** Resolving stores nothing, so a turn that passes 250 ms starts again row by row. The limit now holds for one row.

**Test.** `StagedWritesTest.anUpsertGoesRowByRowIfARunOfThemTakesTooLong`.

**Cost.** Such a turn wastes 250 ms.
