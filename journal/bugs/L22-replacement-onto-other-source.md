# L22: a replacement that moved a view to another source of its topic lost its totals

**Found by.** A tester of sources and offsets.

**How it showed.** The statement succeeded and the totals fell, if the new source had not answered yet, was paused, was an upsert
source that started later, had a gap, or was reached through a new view over a compacted topic.

**Cause.** A build passed over sources that did not move, and only the starts of replayed sources were compared.

**Fix.** `Coverage` works out which offsets of which log each version has, through other views, upsert sources and gaps, and the
two are compared when the build starts and again before it is published. A topic that was created again counts as lost. A source
that has never answered is waited for, and then fails the statement. `Handover` has the new source pass the old one, and rests the
old one until the switch, so no count falls there. A compacted topic may be reached only through a view that is older than the
state being replaced.

**Test.** `BackfillStartsTest`, and `WholeVersionsTest` in the simulation.

**Cost.** The old source's views are staler for a few epochs before such a switch, and for at most 5 s at a time if the new source
does not catch up.
