# R112: one worker's fast clock stopped a sink

**Found by** a tester of clients' records.

**How it showed.** A worker's clock was 2 h ahead for 3 s, and a topic with Kafka's defaults allows 1 h. The sink stayed `stopped` with "Timestamp ... is out of range" until `RESUME`. Nothing was lost. 0.4.0 went on by itself.

**Cause.** A record gets the clock of its worker. The broker refuses the batch with `INVALID_TIMESTAMP`, and names each record at fault.
If it names several, Kafka's producer fails each with a plain `InvalidRecordException`, which a sink takes for lasting. A single record gets an `InvalidTimestampException`, which passed.

0.4.0 sorted failures in the same way, but took them from `commitTransaction`, which reports the batch's error. `KafkaTransaction` now reads each record's answer first, and so met the other exception.

**Fix.** `KafkaSink` takes a refused timestamp for passing in both forms. The sink is `unreachable`, its error points to the clocks, and each attempt stamps its records anew.

| Option | Verdict |
| --- | --- |
| Know the refusal by the broker's words | Chosen. A broker that names several records in other words would still stop the sink, which loses nothing. |
| Ask `commitTransaction` for the batch's error | Not tried. It would call for the commit of a transaction that must not commit. |
| Stamp records with the cluster's agreed time | Not tried. A broker's clock can be wrong too. |

**Test.** `KafkaSliceWriterTest.recordsFromAClockThatIsAheadAreTriedAgain` uses a real broker. Before the fix it passed with one record and failed with three.
The test after it checks that records without keys still stop a sink on a compacted topic. The tester's script, on three real nodes with libfaketime, failed before the fix and passed after it.
