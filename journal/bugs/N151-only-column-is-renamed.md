# N151: the rename of a source's only column went unseen

**Found by** the tester of sources, a model, who tried this round's fixes.

**How it showed.** In Kafka Connect's JSON, the only column besides the key became NULL.

**Cause.** A schema that fills no column was passed, since its events are rejected as no rows. A source with one column accepts them.

**Fix.** Such a schema is passed only where its events are rejected: the source has several columns, or the schema has the column deeper down.

**Test.** `field-that-has-gone-from-upserts.case` and `field-that-has-gone-unread.case`.

**Cost.** None.
