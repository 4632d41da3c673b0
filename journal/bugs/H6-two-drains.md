# H6: two drains at once were both accepted

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** Of four workers two were drained at the same moment. No replica moved, and neither statement returned.

**Cause.** Each command was judged by the applied state, without the one on its way into the log.

**Fix.** The leader decides one command on nodes at a time. Gateways repeat the others.

**Test.** `StallsTest.ofTwoDrainsAtOnceThatWouldLeaveTooFewWorkersOneIsRefused`.
