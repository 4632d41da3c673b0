# K10: valid events were rejected

**Found by** the review of 14958fd2.

**How it showed.** It befell a flattened delete without a key, events beyond 1,000 schemas, schemas with `{"type": "Name"}`, and
the decimal `"1200"`.

**Cause.** The delete's value was never read for its key. A schema could be evicted between the wait for it and its use. Avro's
parser no longer takes that form. Four digits are base64 too.

**Fix.** The key is taken from the value. A decoder keeps what was settled until it has decoded the slice. `NamedTypes` rewrites
the references. Digits alone are a number.

**Test.** The cases `flattened-delete-without-key`, `avro-named-type-as-object` and `debezium-string-decimal-of-four-digits`. The
many schemas have only their reproduction.

**Cost.** Without schemas, a negative decimal whose base64 is all digits is now misread. Nearly all others of such a topic are
rejected, with advice.
