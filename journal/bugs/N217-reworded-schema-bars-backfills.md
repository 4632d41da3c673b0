# N217: a reworded schema barred backfills

**Found** by [the tester of history](../runs/tested-history.md), a model. A registry gave the same Avro schema with its keys in another order, and backfills of an archived source waited for ever.

**Cause.** N9's fix compared texts without their white space.

**Fix.** JSON is compared as a tree. Other spellings, such as a full name for a namespace and a name, still count as another schema, which waits with an error.

**Test.** `KeptSchemasTest`.
