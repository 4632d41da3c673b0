# N143: a cursor's error quoted a row that had been hidden since

**Found by** [the tester of transactions](../runs/tested-transactions-and-rights.md).

**How it showed.** A user lost a view's input after `DECLARE`, and her `FETCH` failed with one of its values.

**Cause.** `Fetching` checked her rights again, but threw the new `Restriction` away.

**Fix.** Each `FETCH`, and each further Execute of a portal, runs under the restriction of that moment.

**Test.** `LostRightsTest.aCursorsErrorQuotesNoRowThatHasBeenHiddenSince`.
