# Q29: two aggregates with DISTINCT gave wrong values

**Found by** a tester of plain SQL.

**How it showed.** A year and a month summed to 390 days. `jsonb_object_agg(DISTINCT k, v ORDER BY v)` lost pairs.

**Cause.** An accumulator's set knows an interval only by its length. A collection tells rows apart by its sort key alone.

**Fix.** `DistinctIntervals` groups the intervals first, and adds the groups up with a plain sum. The sort key of a collection with
`DISTINCT` ends with all its arguments. A stored view keeps its plan until it is replaced.

**Test.** `sql-distinct-aggregates.case`.

**Cost.** Such a sum reads its input once more.
