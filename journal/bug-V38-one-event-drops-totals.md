# V38: one event that filled the heap cost an operator its totals

**Found by** the work on [L7](bug-L7-suspension-loses-totals.md).

**How it showed.** A view's formulas made 90 MB of one event, on nodes of 1 GiB. After over 20 rollbacks its aggregate lost its state, and Kafka no longer had the history.

**Cause.** A held operator stores what its route has computed. An event that is too large for that failed every epoch, and has no sender that could be held instead.

**Fix.** On the way to a held operator, `OversizedEvents` tries each event alone that could become more than a sixteenth of the heap. If it does, it fails as a row, with `54000`.
The view is suspended after four rollbacks, `RESUME` succeeds, and a replacement with `on_error = 'skip'` goes on with the old totals.

**Test.** `HeldOperatorsTest.anEventThatIsTooLargeToHoldFailsAsARowAndTheTotalsStay`.

**Tried in vain.** At first an event also failed if its trial found the heap full. A tester of the fixes filled the heap through clients, and a view skipped
sound events of 6 MB. Only the measured size counts now. That correction has no test in Java, since it takes a full heap.

**Not tried.** Queueing the event itself would let larger nodes count it later. Events are computed before they reach any shard, so there is no place for that queue.

**Cost.** Such an event also fails if its operator is held for another reason, although 18 MB did pass on those nodes. A view that skips rows then goes on without it, and lists it.

**What is left.** A table's row cannot be treated so, since another worker might not fail its retraction. Its operator is still built again, from the table.
So is one whose event finds the heap full of others' data in each of 20 more epochs.
Either then needs the history of the events that it had counted, so this is a known issue. The expected failure
`views/one-row-that-fills-the-heap-drops-totals.py` shows the first kind, and `RESUME` gets `55000`. The second kind has no script here.

A tester of the correction showed a third kind, `views/one-large-value-drops-totals.py`: if a single formula needs more than the heap, the trial itself fails, and
nothing is measured. The first version had covered that, but skipped sound events with no error, which is worse. Giving the trial an account of its own was not tried.
