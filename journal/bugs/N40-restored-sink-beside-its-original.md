# N40: a restored sink and its original both wrote the topic

**Found by** a tester of release 0.6.0's operations.

**How it showed.** A copy's sink was resumed beside the running original. Both stayed `running`, and the topic had keys from each.

**Cause.** The original noticed the copy only in a slice that the copy had written.

**Fix.** Each slice of a resumed copy first commits its position again under the copy's history, without records. None sends until all have. The original then stops at its next change in any slice.

**Test.** `SinkHistoriesTest.aResumedCopyClaimsEverySliceBeforeItSends`.

**Cost.** After a change of leader, a restored sink sends only once all its slices have reported. If the original writes between `RESUME` and the claim, both sinks can stop.
