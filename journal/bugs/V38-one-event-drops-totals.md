# V38: one event that filled the heap cost an operator its totals

**Found by** the work on [L7](L7-suspension-loses-totals.md).

**How it showed.** A view's formulas made 90 MB of one event, on nodes of 1 GiB. After over 20 rollbacks its aggregate lost its state, and Kafka no longer had the history.

**Cause.** A held operator stores what its route has computed. An event that is too large for that failed every epoch, and has no sender that could be held instead.

**Fix.** On the way to a held operator, `OversizedEvents` tries each event alone that could become more than a sixteenth of the heap. If it does, it fails as a row, with `54000`.
The view is suspended after four rollbacks, `RESUME` succeeds, and a replacement with `on_error = 'skip'` goes on with the old totals.

**Test.** `HeldOperatorsTest.anEventThatIsTooLargeToHoldFailsAsARowAndTheTotalsStay`.

**Tried in vain.** At first an event also failed if its trial found the heap full. A tester of the fixes filled the heap through clients, and a view skipped
sound events of 6 MB. Only the measured size counts now. That correction has no test in Java, since it takes a full heap.

**Not tried.** Queueing the event itself would let larger nodes count it later. Events are computed before they reach any shard, so there is no place for that queue.

**Cost.** Such an event also fails if its operator is held for another reason, although 18 MB did pass on those nodes. A view that skips rows then goes on without it, and lists it.

**What that left in 0.3.0.** A table's row cannot be failed so, since another worker might not fail its retraction. Nor can an event that finds the heap
full of others' data. And if a single formula needed more than the heap, the trial itself failed, and nothing was measured. After 20 more rollbacks
each of these still cost the operator its state. So did a view that a worker could not compile, and a held operator that kept overrunning.

**The second fix: stop the input.** All of those took one path, a `SuspendView` record without holding, which is no longer logged for a view in use.
`BlockedViews` stops all that feeds the view instead: its sources, the writes to its tables, and the operators of the views below it, whose backlogs and
timers also make rows. Nothing changes, so nothing is missed. The trial of an event has an account of its own now. It fails the event only
if that alone had taken a fifth of the heap, so a poisonous event does not stop its source for good.

| Option | Why not |
| --- | --- |
| Log `StopSource` | A heap that clients fill for ten seconds would stop revenue until somebody resumed the source. It does nothing for tables. |
| Keep the block in the catalog | It needs a stored format, and a record to end it. A block that a new leader forgets costs a few rollbacks, and a restart on larger nodes tries again by itself. |
| Try again after a fixed minute | One refused `INSERT` would close its table for a minute. The wait starts at a second and doubles. That replaces the 20 tolerated shortages. |
| Let only the view fall behind, on its own offsets | That is better for its sources' other readers, and is planned. It needs this rule anyway, for when the stored input reaches its quota. |
| Block for an index too | `SettingAsideTest` promises that writes go on beside a broken index. An index has nothing that its relation lacks, so it is still set aside. |

A wrong guess: a large write under a block could simply be failed. Taking it back sends the view retractions, which may fail too, and a `TRUNCATE`
keeps no rows to take back. So it stands still, and is undone or finished when the wait ends.

**Tests.** `SettingAsideTest.aViewThatCannotStoreItsInputStopsItAndLosesNothing`, `ViewFailuresTest`, two of `StagedWritesTest`, and, on a real heap, one each of `FailingViewsTest` and `CostlyInputTest`.

**What a tester found.** The last row has a test in `RelationStatesTest`, and the others in `SettingAsideTest`.

| Fault | Fix |
| --- | --- |
| `DROP SOURCE` deleted rejected events under a blocked view. One that could not be compiled counted them for good. | The sweep waits like any other work. |
| A burst below a blocked view never ended. Its reads got `57P03`, and every pin and backup waited. That is common, since those that feed a slowed view queue their input. | Such a relation counts as blocked itself. |
| A replacement waited for the burst of an operator that it kept, which waited for the replacement. | It is published, and inherits the burst. |
| A failure that no operator can hold did not end a `RESUME`, so the block stayed lifted and the rollbacks had no end. | It fails the `RESUME`. |
| A build that was published just ahead of its suspension in the log lost its state. | That suspension is dropped. |

**What is left.** A blocked view makes the other views of its sources stale. A `TRUNCATE` that has begun, and whose deletions the view keeps failing on, holds up pins until the view is replaced or dropped.
