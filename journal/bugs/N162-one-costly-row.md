# N162: one costly UPDATE stopped all commits

**Found by** the tester of the cluster.

**How it showed.** 150 regular expressions on one text of 4 MB left no commit for 57 of 60 s. Each worker in turn was left out, and the next ran the statement again.

**Cause.** A write's time was looked at only between runs of rows. Functions ask a `WorkLimit` within a row, but the lane had set none.

**Fix.** All resolving runs under a limit of CPU time, so a pause refuses nothing. After 250 ms an `UPDATE` or `DELETE` moves to the gateway, and an upsert becomes a staged write. A staged upsert has no slower form, and gets `54000` after 1 s for one row ([N252](N252-cheap-rows-first.md)). With `RETURNING` the gateway computes it.

The same mistake was in two more places:
- The defaults of `ADD COLUMN` held a gateway's thread for 7 s. They and those of `COPY` now get 1 s.
- A view's formulas ran without the lane's meter while rows were sent, so only their end could report them. They now ask it, stop once their epoch is given up, and fail their view after 10 s for each row of a batch ([N253](N253-view-of-many-small-rows.md)).

**Test.** `StagedWritesTest` (the three on costly rows and bounds), `TransactionTest.aCostlyDefaultDoesNotHoldTheSessionsThread` and `CostlyFormulaTest`.

**Cost.** A row of over 10 s now sets its view aside, where all used to wait for its end. A write that evaluates something reads its thread's CPU time once, and the clock at each step.

**What is left.** All commits wait for each try of such a view, and on three nodes each worker is first left out, after 6 s. A limit of 4 s left none out, and kept the waits at 9 s. It was not kept: the formula runs before the input is stored, so the view ends up blocking all that feeds it, which is worse than one wait of 5 s. Failing the row instead needs a measure that does not depend on the machine, and would change what stored views take back. Expressions that an operator evaluates itself, such as a join's condition, are still judged only by the coordinator or when they end.
