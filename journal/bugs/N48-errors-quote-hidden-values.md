# N48: errors quoted hidden values

**Found by** a tester of release 0.6.0's teams and transactions.

**How it showed.** A user who could read only a count got a card's number from the reason why its source had stopped, by `wait_for_offset` or by building a view. A subscription showed the error of a view that had taken its table's name. `COMMIT` masked nothing.

**Cause.** Errors kept their text unless a list said that they might quote rows, and only some statements were looked at.

**Fix.** `Masking` turns that round. For each kind of statement it lists the codes that quote no row, and all others lose their text. It applies to waits for a source, to all DDL that defines something over hidden rows, and to the commit of such DDL or of an `UPDATE`. After any DDL, a subscription counts as one to a plain view.

**Test.** `OthersSourcesTest.whyASourceHasStoppedIsOnlyForThoseWhoMayReadIt` and `LostRightsTest.aSubscriptionQuotesNoHiddenRowOfAViewThatTakesItsName`.

**Not chosen.** Each error that embeds a stored failure could be marked where it is built. But the mark does not travel in the coordinators' outcomes, and the next such error would lack it. Masking by code also covers the failures of backfills and of sinks' replacements.

**Cost.** Such a user also loses harmless advice, as on history that is gone, and keeps only its code.
