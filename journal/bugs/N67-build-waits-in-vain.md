# N67: a build waited without end for a source that could not go on

**Found by** testers of release 0.6.0's streams and of its history, and by a reading of `FirstRead`.

**How it showed.** A replacement that added a stopped source never returned, nor did a second view of files of which one had gone. `tidemark.builds` showed both as complete.

**Cause.** Readiness was a chain of booleans, which could not say what a build waited for. See [the design](../source-states.md).

**Fix.** It now names the source, and one place fails the build if that source needs a statement, or if its store answers and a file stays unreadable. A source that only waits is named in `tidemark.builds`.

**Tests.** `SkewTest.aReplacementThatAddsAStoppedSourceFails` and `SourceContractTest`.

**Left.** R160: a build that waits out an outage cannot be cancelled once its gateway is lost.
