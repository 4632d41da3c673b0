# K38: a sound move stalled its source and was refused

**Found by** a tester of the fix for [V35](V35-move-to-a-stricter-source.md), which caused it. No release had it.

**How it showed.** On a busy topic with many malformed events, about one move in three to an identical source held both sources for 5 s, and failed with `55000`.

**Cause.** The moved view was its new source's first, and such a view sets itself new goals at the log's end. It did so while the sources were being
levelled, and could not reach them. The handover was then not looked at until its time was over.

**Fix.** Once a handover has begun, the views have drained their sources, and get no further goals. The offsets to level at follow every commit.

**Test.** `WholeVersionsTest.whatArrivesWhileTheyAreLevelledDoesNotHoldUpTheNewSourcesFirstView`.
