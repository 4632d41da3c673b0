# R8: Avro's aliases were ignored in unions, and in chains

**Found by** a tester of changing schemas, and the chains by a review of the code.

**How it showed.** Old events gave NULL if the schema was a union, or if the latest version had only the name before it as an alias.

**Cause.** Aliases were read from the top level of the JSON of the latest version alone.

**Fix.** `AliasChains` parses every version with its references, and follows each record's fields both ways. That covers Debezium's rows too. Since it sees all versions, an alias that no version had as a name no longer stops an upsert source, which was a part of R66.

At first a chain stopped the upsert sources of earlier releases, which have listed only its last link. A tester of these fixes showed that for sources with right rows, so they now stop only where they did before.

**Test.** `avro-renames.case`.
