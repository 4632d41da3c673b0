# S1: errors told of the rows that a granted view hides

**Found by** the review of release 0.2.0.

**How it showed.** A user bisected a hidden salary by seeing which queries failed, and one error quoted a hidden text.

**Cause.** A condition went below the barrier of a view if it looked safe from outside. But a cast between arrays can fail, and so can a computed
column once it is written out. Only errors of class 22 lost their text.

**Fix.** Safe casts are listed. The barrier sinks below projections, groupings, windows and unions, so conditions are judged as they will run. If the
rest of the view can fail, no condition passes, since it would choose the hidden rows to fail on. All errors lose their text but those of the classes
that tell of the session or the cluster.

**Test.** `GrantsTest.whetherAQueryFailsDoesNotDependOnHiddenRows`.

**Cost.** A granted view whose own filter or join can fail is read whole, without the keys of the query, by every user.

**Joins.** A tester of these fixes then showed that a join on a key of such a view looked up single rows, and so chose those on which it fails.
`SealedViews` keeps joins and limits from reading it by key. The same test has that case.
