# N50: a view's old text got its new owner's rights

**Found by** a tester of release 0.6.0's teams and transactions.

**How it showed.** A user defined a view over a table that she could not read, pinned an epoch, and replaced the text by a harmless one. Once an administrator had given the view to a team, she read the table at her pin.

**Cause.** A view's inputs were judged by the owner of its present version alone.

**Fix.** For a version that has been replaced, its own owner must have those rights too, now.

**Test.** `LostRightsTest.aViewsOldTextDoesNotGetTheRightsOfItsNewOwner`.
