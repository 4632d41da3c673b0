# V1: a ranking or comparison above a join's burst lost rows

**Found by** the review of 14958fd2.

**How it showed.** An order moved to another customer while its old customer's burst was worked off. A ranking above the join lost
it for good.

**Cause.** A join passes on its left side's unique key, but the row's new form can pass in one shard while the old one waits in
another. `Reserve` and `BoundFilter` kept one row for each key, so the late retraction deleted the new form.

**Fix.** A unique key now promises nothing during a burst, and both operators count their rows. `Reserve` stores a row whose key
is taken beside it, and `Cuts` keeps a list of bounds. The stored forms are extensions of the old ones, so views keep their state.
`LongLists` no longer needs its exception for rankings with one place, which could show two rows anyway when the offset was large.

**Test.** `NettedChangesTest.aRowMayMoveToAnotherKeyWhileItsOldOneIsBehind`.

**Tried in vain.** Dropping the join's unique key was ruled out: it decides the layout of stored views.

**Cost.** `Reserve` reads each key before it writes it.
