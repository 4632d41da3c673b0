# L28: a script with `history = 'discard'` discarded again if its view was suspended

**Found by.** A tester of the fixes.

**How it showed.** The script was run again while its view was suspended, and revenue fell from 1050 to 50, although `RESUME`
would have kept it.

**Cause.** The fix of L23 let a repeated statement discard if the view had stopped, which cost nothing while a suspension threw
all state away.

**Fix.** A query that has discarded never does so again. For a suspended view the statement is a `RESUME`. A tester of the core
then found that reviving such a view with the same query, but without the option, forgot the discard. The new version then kept the option.

Another tester of the core found four ways round that: a replacement of a view below, a respelt query, `history = 'available'`
and `on_error = 'skip'`. Now a stored option of its own lists the statements that have discarded, by their other options. Every new
version of the same query inherits it, a dependent's too. A plain view has only its text, so it forgets when that is replaced.

**Test.** `RepeatedDefinitionsTest` and `SuspensionTest.aViewThatIsBuiltAgainRemembersThatItHasDiscarded`.

**Cost.** If such a view cannot be resumed for want of history, it has to be dropped and created again, as the error says.
