# V3: a row that failed while a replacement was built spoilt the kept state

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** Sound rows of the failed row's group were missing afterwards, or the error of a dropped argument stayed.

**Cause.** Whether state could be kept was decided once, from the errors of the epoch in which the statement was planned.

**Fix.** `KeptState` records its provisos. Where building an operator again takes no source's history, one with a proviso that
could break is not kept at all. For the others, `SpoiltState` checks each epoch before it commits, and fails the build with
`55000`; the same statement then backfills. If the switch is already decided, or the epoch has the transaction's own writes, the
epoch is rolled back instead, and runs again with the new version or without those writes.

**Test.** `KeptStateTest.aRowOfATableMayFailWhileTheNewVersionIsBuilt`, and in `WholeVersionsTest`
`anEventThatFailsWhileItsArgumentIsBeingDroppedIsNeverLost` and `aTransactionWhoseOwnWriteSpoilsTheKeptStateBackfillsInstead`.

**Tried in vain.** A check at the publishing epoch alone is not enough: up to three later epochs are already running with the old
version.

**Cost.** A new stored field, and one rollback in the rare case above.

**Later.** A transaction whose own write spoilt the state got "try again", in every try. The gateway now tries once more by itself,
and keeps no state that a failing row could spoil. Planning so from the start was simpler, but every migration that replaces a view and
writes one of its tables would then have read its source's history again. A large write cannot be sent twice, and gets `55000`.

At first it tried again only if the build had left the catalog. An abandoned build stays there for one more epoch, so on a busy machine 2
of 12 such transactions still got "try again". It now asks whether the build awaits writes, and waits until it has gone.
