# N234: a renamed database's snapshot left deleted rows

**Found by** the tester of this round's fixes to the decoders.

**How it showed.** A database was restored under another name, and Debezium took the advised snapshot into the same topic. A row that it lacked was still served.

**Cause.** The fix of [N120](N120-second-snapshot-left-deleted-rows.md) hashed the database's name into the table's.

**Fix.** For PostgreSQL and Oracle, whose topics do not name the database, the connector's name stands for it. A snapshot's end is also stored under the old hash, which rows of 0.6.0 have.

**Tests.** `debezium-snapshot-lacks-a-row.case` and `OmittedRowsTest`. Oracle was not tried.

**Cost.** Four bytes a row. Two connectors with one `topic.prefix`, which Debezium tells users to avoid, now withhold each other's rows (N236).

**What is left.** Under any other change of names, the snapshot passes for that of a second table in the topic. A key that both have would be evidence, but only one shard sees it.
