# K28: a lost unread tail left a source stale for good

**Found by** a tester of the connectors.

**How it showed.** After an unclean election, `max_staleness` failed although the source was running with no lag.

**Cause.** `LogEnds` waited for its oldest sample first, and the log no longer reached that far.

**Fix.** A sample drops the earlier ones that lie beyond it.

**Test.** `LogEndsTest.anEndThatWasLostBeforeItWasReadHoldsNoLaterProofBack`.
