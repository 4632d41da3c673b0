# Q10: IN rounded to real, B.C. was ignored, and ~* folded beyond ASCII

**Found by** the review of 14958fd2.

**How it showed.** `b IN (f, 0)` was true where `b = f` was false. `to_date` read a year before Christ as one after. `'É' ~* 'é'`
was true.

**Cause.** All of a list's items got one type. The format's letters passed for any characters. RE2's flag folds all of Unicode.

**Fix.** Where floats meet other types, each item with a column is compared by itself. The other items may become reals, but the
operand does not, which a tester of the fix had found missing. Formats know `A.D.` and `B.C.`. `AsciiCase`
spells out both cases wherever a flag holds in the pattern. A stored plan must take back what it stored, so `Revisions`
gives the changed functions new names, and stored views keep the old meaning until they are replaced.

**Test.** `agreeing.sql`, `RevisionsTest`.

**Cost.** Replacing a stored view builds the operators above such a call again. Calls whose constants show that nothing has changed
keep their state, such as patterns without `k`, `s`, a class or other letters than ASCII's, and so do lists whose values all fit a `double`.
