# N120: a second snapshot left deleted rows

**Found by** a tester of [the clients and connectors](../runs/tested-clients.md).

**How it showed.** Kafka Connect restarted during the first snapshot, and a row was deleted meanwhile. It was served for good. The manual's incremental snapshot after a restore had the same effect.

**Cause.** A snapshot only added rows.

**Fix.** [The rows that it lacks become unknown](../rows-that-a-snapshot-lacks.md). That page also has the cost, and what is left. The manual now advises a blocking snapshot after a restore.

**Tests.** `OmittedRowsTest` and `debezium-snapshot-lacks-a-row.case`.
