# K53: a repeat from before `start_at` turned a row back, if the topic was quiet at first

**Found by** `repeat-from-before-the-start.case`, on a busy machine.

**How it showed.** The view gave the old value, and no `55000`.

**Cause.** The hole before a source's start was noted by the reader, at its first read. A read is no longer the first once the source has been seen to be caught up, which an empty one soon is.

**Fix.** The leader names that hole in every plan, from the committed first offsets.

**Test.** `repeat-after-a-quiet-start.case`.
