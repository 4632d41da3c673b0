# K35: a source that was begun under a fast clock missed deletes

**Found by.** A tester of the core.

**How it showed.** The leader's clock was an hour ahead while an upsert source was first read. Later, with all clocks right, compaction
removed a delete during a pause, and the key stayed.

**Cause.** A source needs no delete from before it began, and that moment stayed an hour in the future. So did the moment of a `RESUME` past
a gap, and the one at which a reader had last caught up.

**Fix.** None of them counts while it lies in the future. What the source has proven to have read takes their place.

**Test.** `EpochPlannerTest`. The tester's script held in three runs. A fourth, on overloaded CPUs, ended with a timeout whose statement is not known.
