# K48: a source that was resumed at once stopped again

**Found by** a run of the whole suite, in which `KafkaLogTest` failed once.

**How it showed.** After `RESUME WITH (history = 'available')`, the view stayed as it was. A script that resumes each of 30 sources within a millisecond of its stop left 14 stopped on 0.4.0, each for the gap that it had been told to pass.

**Cause.** A worker let go of a failed reader only in an epoch that did not read the source. If the `RESUME` was applied before the next epoch was planned, there was none. The old reader then reported its failure under the new catalog. No record was passed over.

**Fix.** A failed reader is closed at any change of its source, and the accepted gap is one.

**Wrong guesses.** A later gap, and a second `StopSource` behind the `RESUME` in the log. The test writes nothing after the stop, and the log keeps those records in order. The failed run's logs were gone, so the link to it rests on the same steps giving the same state.

**Test.** `WorkerSourcesTest`.
