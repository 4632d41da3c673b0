# R79: an alias for `__deleted` made every Protobuf upsert a delete

**Found by** a tester of the fixes of renames.

**How it showed.** With `aliases = 'gone = __deleted'`, no row was stored.

**Cause.** The fix of R7 noted a renamed field's own name with the value `true`. No release had this.

**Fix.** Debezium's own fields keep their names and values, whatever column they fill. In Avro such an alias had hidden the flag, so the same holds there.

**Test.** `protobuf-renames.case`, and `avro-aliases.case`, in which the deleted row stayed without the change to Avro.
