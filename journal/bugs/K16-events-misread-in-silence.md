# K16: wrapped events, marked deletes and maps were misread

**Found by** a tester of the connectors.

**How it showed.** After `ADD COLUMN payload`, wrapped events became NULLs. A delete with a byte-order mark, or over 32 levels,
was stored as a row. Decimals and dates in Connect's maps stayed base64 and day counts.

**Cause.** An added column took its name's meaning away. The reader of envelopes knew less JSON than the parser. Maps had no plan.

**Fix.** Only the columns that a source was created with decide what is an envelope. Both readers take the same JSON. A map's keys
and values are rewritten like any others.

**Test.** The cases `added-payload-column`, `marked-delete-with-byte-order-mark` and `connect-map-of-decimals`.

**Cost.** A backfill gives such old events their right values, so it can differ from a view that misread them.
