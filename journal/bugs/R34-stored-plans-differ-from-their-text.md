# R34: views of earlier releases differed from their own text, and the same text did not repair them

**Found by** the review of 5b9c50d9.

**How it showed.** Views that 0.3.0 had stored kept its `age()` and its typing of `IN` and `NULLIF`, with no mark. `CREATE OR REPLACE` succeeded and did nothing.
Every fix of the binder since, R28 to R32 among them, would have met the same.

**Cause.** Nothing compared a stored plan with its text, except the replacement of a view of 0.1.0 or 0.2.0.

**Fix.** The upgrade binds every stored text again, and marks a view whose plan means something else. It needs no list of the binder's changes.
A replacement makes the same comparison, so it also repairs a view whose mark was accepted. Plain views and functions that had noted the wrong overload are simply corrected.

Equal plans would be the wrong test: planners move conditions, a plan is fitted to kept state, and inputs gain columns. `PlanMeaning` reduces a plan to a formula for each output, and a set of
formulas for what chooses its rows. It leaves out where errors show, and sort keys after a primary key. The fresh plan counts in every form that a replacement could have given it.

I planned about 1,100 queries of the tests and examples with each release, and compared them with today's plans:

| Release | Plans | Differed at first | Needlessly, and since mended |
| --- | --- | --- | --- |
| 0.4.0 | 1,283 | 13 | A join that has gained its key |
| 0.3.0 | 1,120 | 10 | A `FULL JOIN` whose condition has become a key |
| 0.2.0 | 1,116 | 60 | The same. Most others ignore the order of a subquery, which was a bug. |
| 0.1.0 | 959 | 44 | The same |

Of 282 plans that the tests of replacements fit to kept state, six differed at first, for two forms that I had left out. The stored archives showed one more: an `IN` that is now an `OR`.

**Test.** `StoredMeaningsTest` has wrong and right views of 0.3.0 and 0.4.0. `StoredStateTest` shows that every other kind of view stays readable.

**Cost.** A mark goes by the definition, so the rows may be right. A view that 0.4.0 bound again after a closer overload was created is marked, although it kept its function on purpose.

A tester of this fix found three faults. Plain views were switched to an overload that had come later, since a replacement gives them new ids. Only calls with an untyped argument change now (`OutdatedPlansTest`).
A view whose text no longer binds over the right overload passed for sound, and is now marked. The third: sort keys that later fixes added marked views even where they decide nothing, as in an opening price over `HOP`.
`HOP`'s copies of a row no longer give such keys where 0.4.0 had none. `FormulaRows` finds the other idle keys, from the keys of tables, views, groups and rankings, through joins and `unnest`.
I first took `HOP`'s order from all collections, which marked the `string_agg` that 0.4.0 had given it. `StoredMeaningsTest` has eight such views, and failed before.

A tester of the operator's tools found that `RESUME`, or the replacement of an input, cleared the mark and kept the wrong overload: both bound the text by the functions that it had called. A marked view now chooses anew.
A tester of that change found that a replaced function has a new id, and so passed for younger than the view. A marked view now sees all functions, and so does the upgrade for a materialized view's untyped calls.

## Arguments that became wider

We had held that the catalog is the same whether an argument became wider or a closer overload came later. That was wrong: a definition keeps the columns that it first saw, with their types.
The upgrade now binds a text with those types too. A call that has other arguments today chooses anew: in a plain view among the older functions, and in a materialized view, which is only marked, among all.
Later plain views see the types that result. Two tests in `OutdatedPlansTest` failed without this.

**Cost.** If a closer overload was created after the widening, a materialized view is marked. A plain view takes that overload if an input was then replaced once more. Both then give what their text gives.

**Left.** A plain view keeps the wrong overload if the right one was replaced afterwards. Replacing a function that nothing calls leaves the same catalog as creating it at that moment, and in the second case the view must keep its choice. A text without functions that today's release refuses cannot be judged. A view that has kept state and whose mark was accepted counts as right. The formulas do not show in which order
conditions and outer joins apply, so a fix that changes only that needs a rule of its own.
