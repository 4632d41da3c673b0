# L7: suspending a view threw its totals away

**Found by** the review of 14958fd2.

**How it showed.** One join of a view overflowed. Its lifetime revenue, in another operator, could not be got back once Kafka had
dropped the early orders. Valid but wide rows were enough to suspend a ranking.

**Cause.** A suspended view stopped as a whole, so no later version could keep any state. A join that had stopped for its size had
the same effect. The rankings read and wrote a fixed number of rows at once, as in [H20](bug-H20-wide-rows-in-bursts.md).

**Fix.** A failure now names its operator, and the catalog records that. Only that operator and those that it feeds stop, in the
view and in the views over it. All others go on, and `RESUME` or a replacement keeps their state. The work of a new version's
formulas is charged to that version. Not fixed: the failed operator itself and those that it feeds are built again, and so need
their history. Wide changes now reach an
operator in passes of 4 MB. Two loads still suspend a view on nodes of 1 GiB: a ranking that shows 160 MB of rows of 500 kB, whose
summaries hold whole rows, and deletes of as many such upserts in one epoch, whose retractions nothing paces. The
second can also stop the source.

**Test.** `SuspensionTest` and `WideRowsTest`.

**Tried in vain.** Freezing the state together with its offsets was considered and dropped. It cannot work for an operator that
reads a table, and it loses the totals after all if the suspension outlasts Kafka's retention.

**Cost.** A suspended view still uses some CPU time and disk. New fields in the catalog, in `SuspendView` and in `ViewFailed`,
whose absence means that the whole view stops.
