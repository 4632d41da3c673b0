# Events in the tiered storage of Kafka 3.6 and 3.7 were never read

**Found by** reading Kafka's source, and shown on 3.7.2 with a store that takes 40 ms. The source showed `running`.

**Cause.** Those releases cancel a read of tiered storage when the fetch's wait ends, and answer with no records. Every fetch for records that were known to exist had a wait of 0.
Two callers also took such an answer for a fact. A reader that looks back at its last record called that lost, or skipped the check. A sink that asks whether a record was aborted took it for committed.

**Fix.** An answer with no records below the end that it names itself makes the partition's next fetch wait 0.5 s, and each further one twice as long, up to 16 s (`Drought`). The wait stays until the partition has caught up.
After 3 s without records the source is `unreachable`, on any broker and whatever the cause. Only then does a look back believe that there is no record, as a compacted log may truly have none.
The search for `start_at` always waits 16 s at most, and a sink 4 s. A sink takes no verdict from an empty answer.

**Not taken.** A long wait for every fetch that is behind needs no state, and a broker answers at once if it has a record. But a connection's silence counts from the end of the wait, so a frozen broker would be noticed that much later under load.

**Tests.** `TieredStorageTest` and `ManagedBrokersTest.aRecordInTieredStorageIsNotTakenForCommitted`.
