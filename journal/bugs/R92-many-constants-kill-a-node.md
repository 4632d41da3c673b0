# R92: a view over a long series, or with long lists, killed a node

**Found by** running the queries of PostgreSQL's regression suite as queries and as views, beside PostgreSQL 15. One view of `generate_series(1, 100000)` was not built in 15 s.

**How it showed.** That length is within the manual's limit. On a node of 1 GiB, writes stalled for over 20 s, and the node then ran out of heap.

**Causes.** There were three.

- Each constant row became an edge, with its own route and its own copy of the formulas above it.
- The series was stored as 100,000 constants. A node held six copies of them, which took 66 MB.
- [The room for views](R47-many-small-views-fill-the-heap.md) counted a large graph by its compressed size, and no plain view's text or column's default at all. A replacement could grow without limit.

**Fix.** One node lists the rows of a `VALUES` of over 32 (`ValuesCompiler`). A series of over 4,096 comes in pieces, as in a query. `CatalogRoom` counts the full sizes.

I first made only the first change. The view was then built, and its replacement killed the node.

On the way I found that a cross join with over 32 constant rows computed their formulas too early: `100 / g` refused a view that skips errors. It now fails only its own pairs.

**Test.** `ManyConstantsTest`, and `StoredGraphTest` for views of earlier releases.

**Cost.** Those views keep their lists, also through a replacement with a series of the same length, so that they keep their state and are not marked. A view with over 512 constant rows that fail or read the time is refused.

**What else the suite showed.** No wrong answer. Results differed where rows tie, for one count that the manual lists, and where the installed PostgreSQL lacks later fixes. `GROUP BY a, ROLLUP (b)` for two aliases of one column gives its value twice, where PostgreSQL gives one NULL.

**What a tester of the fix found.** `repeat(g::text, 20000)` over a series of 4,096 still killed a node, since all its results were computed ahead. That now ends at 2 MiB.

The suites of DuckDB and Materialize gave 4,481 further queries that both systems answer, and 2,936 views. The differences that I read were all in orders that SQL leaves open.

**What a later reading found.** `VALUES` applied those 2 MiB to each row, so 2,000 rows of `repeat(…, 250000)` were still computed ahead. `ListedConstants` now counts the sum.
The rest get an edge each, and a view with over 512 of those is refused. `aLongListOfWideFormulasIsRefused` shows it.

**What a tester of the core found.** It met that form too, and one more. A `CASE` of 3,000 branches over a series of 4,096 was copied for each row before the limit on terms applied.
`WideCrossJoin` and `ConstantJoin` now copy only what a view can hold, and otherwise compute the formula after the join. `aLongFormulaIsNotCopiedForEachRowOfASeries` shows it.
