# Adding a column to an upsert source

**The problem.** `ADD COLUMN` gave each stored row the default, also where the key's last record had a value. A seller whose record said
`"blocked": true` was served as not blocked, by the source and by new views (F3).

**The decision.** Each row has a `RecordNote`, with a 15-bit hash of the name of each field that had no column, and whether that was null. After
`ADD COLUMN`, a row whose record had no such field has the default, and that is exact. In any other row the value is unknown, until the key's next record.
The reader works this out, so the statement rewrites nothing and stays instant.

| Option | Verdict |
| --- | --- |
| Make the column unknown in all rows | The usual order is to add the column first and the field second. Rows that never change again would then fail for ever, although the default is right. |
| Read the topic again | It gives the value, but only while Kafka has it, and needs a second reader that is merged with the live one. A new source and a move do the same already. |
| Store the other fields' values | It gives the value, but stores large and personal data that the user chose to leave out. |
| A Bloom filter of 64 bits | With 30 other fields and two probes, 37% of all new columns would be unknown for nothing. |
| Two bytes for each other field | Chosen. With 30 fields that is 0.1%. |

The figures are computed, and only the last option was built.

**What nearly went wrong.**

- An index stores whole rows as its keys, and has no notes. It must take a row back as it got it, so it keeps the default in columns that are newer than
  itself, and no query reads those columns from it. An index that is created later stores what is unknown, as for any flaw.
- Debezium sends null for some large arrays that have not changed, and a column that was added for one had NULL. So three bits of the note say for which
  types the record's nulls are in doubt. They are stored, because the options that decide this can change, and a view must take a row back as it got it.
- A rejected record may have had any field. So may the row of an earlier release, which has no note.
- Records that wait in a slowed source's queue are stored with their number of columns. One of 0.3.0 would have passed for one from before an `ADD COLUMN`,
  so new ones store that number negated.

**Cost.** A note takes 10 bytes, and 2 more for each other field. An upsert that has other fields is scanned a second time. A row with an unknown value
reaches views by itself rather than in a batch. None of this was timed.

**What is left.** Columns that an earlier release added keep their defaults. There a default that was filled in has the same bytes as one that was read, and views
have counted both. To make them all unknown would fail every true NULL too. And a note has no Avro aliases, which may be registered only later. So a column for a
field's new name gets the default in older rows, where a new source would read the old field.

**Tests.** `AddedColumnsOfUpsertsTest` and `added-column-of-upserts.case`.
