# R46: closing groups read past their keys

**Found by** a tester of the views.

**How it showed.** `EMIT ON WINDOW CLOSE` over groups with a key of `numeric` without a precision, `interval` or `jsonb` suspended the view with an
internal error. With `jsonb` it could kill the node, since a stray length was allocated.

**Cause.** `OpenGroups` queues bare keys, and `ClosingQueues` decoded them as whole rows. A whole row repeats each column whose exact form its key
loses, so the decoder read on into the next key, or past the buffer.

**Fix.** The queues take a decoder from their owner, and that of the groups reads only keys. No other place decodes bare keys as rows.

**Floats** took the same path, and could fail at a buffer's end. They gave no wrong rows: only the time is used of what was decoded, and a time always came
from the key itself. For the same reason no stored byte was wrong, so a view that this has suspended needs only `RESUME`.

**Test.** `ClosingTest.rowsCloseWhateverTheTypeOfTheirKey` runs groups, joins and frames with five such types, and arrays of them.

**Cost.** None.

**Also found by that test.** With a tiny budget, a slowed view's join never finished in its last shard. The closing operators of the earlier shards paid for their
look-ups in each epoch, although they had nothing to do. A step without input that writes nothing is now free (`SmallSteps`).
