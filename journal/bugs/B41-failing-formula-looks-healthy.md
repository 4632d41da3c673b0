# B41: a view whose formula fails looks healthy

**Found** before release 0.4.0, which lists it.

**How it shows.** Reads of `1 / sum(x)` fail for a group, but `tidemark.failures` and the console count nothing.

**Cause.** Such a view stores only its totals, and each read computes the formula.

**Tried and undone.** I had such a view store its results apart, as one that skips does. The expected failure then passed, but seven tests in `UnreachedErrorsTest` and `FailedRowsTest` failed.
A stored row fails as a whole, so queries and views that do not read the formula's column got its error. The manual promises that they do not, and stored views would have stayed uncounted.

**Not built.** The aggregate could compute the formula before and after each change of a group. But it knows nothing of the groups that failed earlier, so the count would go below zero as they heal.
Each upgrade, and each replacement that keeps the totals, would first have to read all groups. No answer is wrong.

**Also not built.** Workers could sweep their groups all the time, which every cluster would pay for. A full scan for each read of the table would be exact, but a console reads it each second. Noting the failures that reads meet would miss a view that nobody has read yet.

**Fix.** A gateway counts the groups when `tidemark.failures` is read, so no event costs more, and old views need no upgrade. Small views are counted at the reader's epoch. Large ones are swept for a hundredth of the time, with each page at the newest epoch, since a held epoch makes writes dearer. Their count can be minutes old, and each gateway that is asked sweeps for itself.

**Test.** `failing-formula-is-counted.case`, `FailingFormulasTest` and `ConsoleTest`.
