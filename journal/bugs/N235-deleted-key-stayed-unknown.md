# N235: a deleted key that seemed shared stayed unknown

**Found by** the tester of this round's fixes to the decoders.

**How it showed.** A source missed a delete, and one transaction then inserted and deleted that key. Neither a snapshot nor a tombstone ended the `55000`.

**Cause.** The fix of [N124](N124-shifted-keys-lost-rows.md) took every later tombstone for that of the delete, and a snapshot has no record for a key without a row.

**Fix.** A delete has one tombstone. A further one with a later time removes the key, and the error advises that. A repeat of the delete may bring its tombstone again.

**Tests.** `OmittedRowsTest` and `debezium-deferrable-key.case`.

**Cost.** If Debezium sends no tombstones, the user sends two. A copy of the tombstone alone with a new time, as a retry under `LogAppendTime` makes, passes for the user's and removes a shifted row.
Waiting for a whole snapshot would avoid that, but the outcome would depend on the order in which partitions are read, and events without markers would never recover.
