# R3: a move dropped counted events as late

**Found by** a tester of the views.

**How it showed.** A view that skips late events moved to a source with a shorter delay, and its total fell from 100 to 30.

**Cause.** A move compared offsets, gaps and rejections, but not which events were late.

**Fix.** `LateVerdicts` must show that no counted event is late for the new source, and for closed rows also the reverse. Verdicts follow from the
watermark's rule, the accepted events and the timed verdicts, so it compares those. A stricter source also passes if it has found no more events late than the other.

**Not built.** A checksum of late offsets would be exact, but sources of 0.4.0 have none, and it says nothing about sources that began at different offsets.

**Test.** `MovesTest` has a shorter delay, an event that only the new source accepts, a quiet partition's late event, and delays that change nothing.

**Cost.** A move is refused where nothing proves it harmless. That includes a closing view whose quiet partition has come back with late events.
`history = 'discard'` counts such a view again.
