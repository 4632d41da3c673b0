# L23: a script with `history = 'discard'` discarded again

**Found by.** A tester of sources and offsets.

**How it showed.** Run again after an unrelated `ADD COLUMN`, or from another time zone, the script rebuilt the view from the
events that were left.

**Cause.** The stored plan and the stored columns of its inputs were compared with new ones, and both had grown.

**Fix.** The old text is bound again for the comparison. And a view that has discarded never does so again for the same words over
the same relations, nor for the same plan: if such a statement changes anything, it is an ordinary replacement.

**Test.** `RepeatedDefinitionsTest.oneQueryDiscardsHistoryOnlyOnce`.
