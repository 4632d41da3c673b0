# N253: a view over many small rows could not be created

**Found by** the tester of writes, in the fix of [N162](N162-one-costly-row.md). No release has it.

**How it showed.** 150 patterns over 800 documents of 2 kB got `55000`.

**Cause.** The limit of 10 s was meant for one row, but held for a batch, whose size no user chooses.

**Fix.** Formulas get 10 s for each row that they are given. They work by column, so single rows cannot be timed.

**Test.** `CostlyFormulaTest.aBatchOfManySmallRowsMayTakeLonger`.

**Cost.** One costly row among many cheap ones is stopped later, or only by the coordinator. That is part of what is left of N162.
