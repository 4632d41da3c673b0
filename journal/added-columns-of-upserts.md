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
| Two bytes for each other field | Chosen. With 30 fields that is 0.1%, so it [became four](bugs/R66-needless-stops-of-sources.md). |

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

**Columns that an earlier release added.** A default that was filled in has the same bytes as one that was read, and views have counted both, so no
single row can be made unknown. The upgrade marks the whole column instead (`FilledColumns`), as it does [other old state](judging-old-state.md).
That also refuses a column which was added in good time, at the price of one `ACCEPT STATE`. Marks on columns used to let `IS NULL` and `count(c)`
pass, which are just the reads that are wrong here, so this one covers them.

**Renamed Avro fields.** A note cannot hold an alias that is registered later. So `ADD COLUMN` asks the registry, and stores the field's other names with
the column. They are fixed then, because a view must take a row back as it got it. If an older column has one of those names, all older rows are unknown.
Copying that column was not built: its type or default may differ.

**What cannot be told apart.** A row `{"amount": 100}` is read, `cents` is added, and a query reads it. Next week the producer either adds a field `cents`,
and NULL was right, or renames `amount`, and a new source reads 100. Up to the query, the input is the same, and a refusal would fail the usual order of
column first, field second. So the answer stands until a schema shows the rename, and the source stops before that schema's first record (`LateRenames`).

| Option | Verdict |
| --- | --- |
| Make the older rows unknown then | Views have counted their defaults, and must take each row back as they got it. |
| Reject the new schema's records | The older rows stay wrong, and new ones are lost. |
| Stop, unless the source has always read the column under that name | Chosen. `CREATE SOURCE` stores the names in the option `aliases`, which also fills the column where the registry hides the subject. |

A reader does not know which schemas the stored rows had. So it also stops if none had the former name, as when the subject's first schema has an alias and is
registered after the source was created.

**Tests.** `AddedColumnsOfUpsertsTest`, `DefectsTest`, `avro-field-renamed-to-a-column.case`, `avro-column-added-for-a-renamed-field.case` and `added-column-of-upserts.case`.
