# N86: the advised snapshot after a wider column failed half way

**Found by** a tester of release 0.6.0's daily use.

**How it showed.** A key went from `integer` to `bigint` in PostgreSQL. The new snapshot kept `integer`. At the first large id the source stopped, and the next snapshot tore its tables and then failed. Views that also read Kafka were unreadable, and dropping the table lost their totals.

**Cause.** A type was taken to fit if its values either fitted or failed to be read. And a source's table could not be widened.

**Fix.** A snapshot is refused before it changes a row, unless every value of each type fits. At first all were taken to fit `text` ([N201](N201-padded-column-passes-for-text.md)). The stop advises `ALTER TABLE … ALTER COLUMN … TYPE`, which is the widening of sources and keeps views' state. Refusing alone would have left a new source as the only way on.

**Test.** `PostgresMigrationsTest` runs the advised statements as written, for four types, in a schema with a dot, and inside a half-applied transaction. It also moves a view to a new source.

**What is left.** A single value that no type can hold, such as an array of two dimensions, still fails a snapshot half way. The error says to change it first, and the next snapshot then mends all. Finding such values beforehand would take reading every table twice.
