# V7: a replaced view went on reading a relation that it no longer named

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** A row of the table that had been joined failed the view, and `DROP TABLE … CASCADE` took the view with it.

**Cause.** As in C1: the old join stayed in the plan whole.

**Fix.** The unused half of a merged aggregate is cut off if it reads a relation that the query does not, or has a condition or
key that can fail.

**Test.** `KeptStateTest.aSideThatIsNoLongerJoinedIsNoLongerRead`.

**Cost.** Views that release 0.2.0 replaced in this way keep the dependency until their next replacement.
