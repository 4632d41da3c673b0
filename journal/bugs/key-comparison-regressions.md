# The comparison of keys missed deletes and held other sources back

**Found by** a tester of [that comparison](../comparing-keys.md), before any release had it.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a pause beyond `delete.retention.ms`, a deleted row stayed. Its delete had a key with a new schema id. | A topic of one partition was judged by the comparison alone. But a delete with other key bytes takes no record along. | The comparison no longer overrules the settings, in a `RESUME` either. | `ClearanceTest` |
| The comparison waited without end for the schema of a record that had been rejected long ago. | It read with the source's options of today. | It rejects records of unknown schemas. | `KeyComparisonTest` |
| A source that is joined with the waiting one was not read for 9 to 12 s. | The waiting partition counted as a backlog. | It holds no other back. | `ClearanceTest.aPartitionThatWaitsHoldsNoOtherBack` |
