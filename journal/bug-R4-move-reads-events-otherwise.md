# R4: a move read old events in a new unit

**Found by** the review of 0.4.0's design.

**How it showed.** After `timestamp_unit` had changed, a move to a second source put the earlier totals into 1970.

**Cause.** A move compared which records two sources have, and nothing about what they make of them. So each new option was allowed to differ.

**Fix.** `SourceDefinitions` compares whole definitions, and refuses any option that differs unless it is listed as harmless. Units, encodings, defaults, aliases,
parts of the record and rules for keys count only for the columns that both versions use. Types may differ, since the manual offers a move for that.

**Test.** `replace-onto-source-that-reads-otherwise.case`.

**Cost.** Correcting a unit or a default by a move, or moving between events and upserts, now needs `history = 'discard'`.
