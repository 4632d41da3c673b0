# N19: a paused source was exempt from being in step

**Found by** testers of release 0.6.0's operations and of its streams.

**How it showed.** A restore pauses PostgreSQL's sources by itself, while Kafka's read on. The copy served a stock of -100. With `--paused`, a copy served a view that the original had refused.

**Cause.** A pause was one boolean, which also meant "allow skew", whoever had set it.

**Fix.** The exemption is gone. Storing who had paused was rejected: a pause for maintenance does not ask for skewed answers either. Sources that stand still keep the verdict that they had, so those paused in step stay readable. Builds still do not wait for a paused source (`Skew.excusingPauses`).

**Tests.** `SkewTest.aPausedSourceIsNotExemptButHoldsUpNoBuildOrPin` and `sourcesThatWerePausedInStepAreServedAlsoAfterARestart`.
