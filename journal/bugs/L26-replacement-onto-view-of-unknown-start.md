# L26: a replacement onto a late view of release 0.1.0 lost its totals

**Found by.** A tester of the operator's tools.

**How it showed.** After the upgrade, a view that had counted everything was pointed at one that 0.1.0 had created with `history =
'available'`. Revenue fell from 1000 to 100 with no error.

**Cause.** That release did not record where such a view began, and the comparison took the source's beginning for it.

**Fix.** An unknown start proves nothing: such a view may stand in only for itself. A version that keeps its state records that
its start is unknown.

**Test.** `BackfillStartsTest.aViewWhoseStartWasNeverRecordedMayLackAnyEvent`.

**Cost.** The replacement is refused even if the view did begin at the source's beginning.
