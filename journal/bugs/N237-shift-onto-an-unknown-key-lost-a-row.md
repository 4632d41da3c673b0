# N237: a shift onto an unknown key lost a row

**Found by** the tester of this round's fixes to the decoders.

**How it showed.** A filtered snapshot left a key unknown. A row then moved onto it under a deferrable key, and vanished with the old row's delete.

**Cause.** The fix of [N124](N124-shifted-keys-lost-rows.md) counted a second row only if the first was sure.

**Fix.** Any key that may have a row counts as having one.

**Test.** `debezium-deferrable-key.case`.

**Cost.** An unknown key that one transaction inserts and deletes stays unknown, until [a tombstone](N235-deleted-key-stayed-unknown.md).
