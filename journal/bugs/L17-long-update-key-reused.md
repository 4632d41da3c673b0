# L17: a long UPDATE passed over a row whose key another row had taken

**Found by.** A tester of writes.

**How it showed.** 60 confirmed increments left 18, while another session swapped two keys.

**Cause.** `RowEdit` took whatever row had the scanned key for the row's new version.

**Fix.** A write that deletes a row or gives it another key logs the key as vacated (see L16), even if another row takes it in the
same write. A long statement starts again if one of its keys was vacated since its scan.
[It now does so](Q14-long-update-read-committed.md) after any write of one of its rows.

**Test.** `WritesTest.aLongUpdateDoesNotTakeAnotherRowForTheOneThatHadItsKey`.

**Tried in vain.** One flag for all keys of a table was too coarse: see [B24](B24-long-update-starves.md).
