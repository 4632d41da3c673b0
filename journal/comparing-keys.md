# Comparing an upsert source's keys with its topic

A gap from compaction held an overwritten value or an expired delete. Release 0.4.0 guessed which from `delete.retention.ms`, and erred both ways:
it [missed deletes](bugs/K1-setting-between-two-looks.md), and [stopped after harmless outages](bugs/K47-outage-stops-upserts.md).
But a delete expires only after its key's earlier records are gone. So a missed one shows as a stored row without a record.

**Today** a partition waits at a gap that the settings excuse (`Clearance`). Its reader first notes the deletes from there to the log's end. The leader then gets hashes of the partition's stored keys from the shards, and
reads the partition until it has met them all (`KeyComparison`). The order matters: a delete that went before the survey has taken its key along, and one that goes later is missed in a fetch.
Nothing of this is stored. After a failover the reader asks again.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| A key has vanished | Stop, and name it. | Deleting the row. A broker's loss or a key that can no longer be decoded looks the same, and would delete good rows in silence. |
| When | Before the gap is passed, so that each served epoch is right. | Always afterwards. It costs no wait, but serves the deleted row as current. |
| Where | On a thread of the leader, with a 64th of its heap. Too many keys are split by partition first, since reading the topic costs more than listing the rows. | Sending every key through the dataflow, and sweeping the unmarked rows. It scales, but writes each row and needs stored phases. |
| What matches | The decoded key, the partition and the hash of the key's bytes, as compaction goes by the last two. | The key alone, which an old record in another partition or spelling would stand in for. That hash alone, which has 32 bits, and which rows before 0.4.0 lack. |
| A reader that stays behind | It waits once. Later gaps pass if the settings excuse them, which is committed as `keysChecked = false`, and one comparison follows when it has caught up. | A comparison after each cleaning, which could keep it from ever catching up. A survey that stays at the log's end, which doubles the traffic of a reader that may lag for want of bandwidth. |
| A gap that the settings do not excuse | It still stops the source. | Trusting the comparison. That was built (b413ebb8), and [missed deletes](bugs/K47-outage-stops-upserts.md) for which 0.4.0 stops. |

The other options that were not chosen were reasoned about, and not built.

**Cost.** Three nodes and a broker shared three cores. A topic of 30,000 keys in four partitions took some 900 records a second, a tenth of them deletes, and was cleaned twice a second.
After a pause of 4 s the source caught up in 3 s. With two million keys a tester measured a wait of 11 s, where 0.4.0 caught up in 2 s.

## What it cannot show

| The log afterwards | Harmless | A loss |
| --- | --- | --- |
| Partition 0 has `a`. Partition 1 has a gap and `b`. | An earlier `b` was overwritten. | `a` was deleted in partition 1, and that delete expired. |
| It begins after the record of `a`, and has a gap and `b`. | The same. | `a` was deleted, and that delete expired. |

A delete with other key bytes than its row is like the first. All these go by the settings alone.
