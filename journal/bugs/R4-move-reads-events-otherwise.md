# R4: a move read old events in a new unit

**Found by** the review of 0.4.0's design.

**How it showed.** After `timestamp_unit` had changed, a move to a second source put the earlier totals into 1970.

**Cause.** A move compared which records two sources have, and nothing about what they make of them. So each new option was allowed to differ.

**Fix.** `SourceDefinitions` compares whole definitions, and refuses any option that differs unless it is listed as harmless. Units, encodings, defaults, aliases,
parts of the record and rules for keys count only for the columns that both versions use. Types may differ, since the manual offers a move for that.

**Test.** `replace-onto-source-that-reads-otherwise.case`.

**Cost.** Correcting a unit or a default by a move, or moving between events and upserts, now needs `history = 'discard'`.

**A tester of the fix** got past it with `created_at` and `"createdAt"`, which read one field. Columns are now paired by all their spellings. A widened `varchar` and an alias of a column
for itself refused moves needlessly, and no longer do. A move to a source with a first `timestamp_unit` is still refused: without a unit a source accepts a date such as `20270104`,
and nothing records whether it has ([R66](R66-needless-stops-of-sources.md)).
