# V8: a replacement whose plan equalled the old one was dropped with its text

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** The view was later compiled again from its old text. A plain view kept its old meaning after two tables had
swapped names.

**Cause.** `Replacements` took an equal plan, or for a plain view equal words, for the same definition.

**Fix.** A statement does nothing only if it has the same words, its names mean the same relations, and both texts bind to the
same plan today. Anything else is a replacement, which keeps all the state that fits.

**Test.** `RepeatedDefinitionsTest`.
