# B41: a view whose formula fails looks healthy

**Found** before release 0.4.0, which lists it.

**How it shows.** Reads of `1 / sum(x)` fail for a group, but `tidemark.failures` and the console count nothing.

**Cause.** Such a view stores only its totals, and each read computes the formula.

**Not attempted.** Counting the failures means computing the formula for every changed group, which is the work that this layout saves. No answer is wrong.

**Test.** `failing-formula-is-not-counted.case` is expected to fail.
