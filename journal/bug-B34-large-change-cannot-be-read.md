# B34: a large write or a burst keeps its relations from being read

**Found by** holding the manual [against the product's promises](weaker-promises.md). The manual described it, but not as a bug.

**How it shows.** Beside an `UPDATE` of 2 million rows, a look-up in that table waits for over 2 s. When the one partner of those rows changes, a view that joins them
gives `57P03`. No answer is wrong, but a healthy cluster should answer, and refusals are meant for overload.

**Cause.** Both changes are applied in place over several epochs, so the epochs between hold half of them, and must not be served.

**Not tried.** A fix is possible: keep the old rows in an overlay until the change is whole, as [the design](staging-large-writes.md#options) weighed. Every way to read would have
to merge it, and one that forgot would answer wrongly. That was too large a change for a release that only fixes bugs.

**Test.** The expected failure `queries/large-change-cannot-be-read.py`.
