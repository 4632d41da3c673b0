# M6: large arrays and repeated values made a node run out of memory

**Found by** the review of release 0.2.0. A tester of SQL found the first fix's regression.

**How it showed.** `array_agg` of 4 million integers, `string_to_array` of 16 million characters, reading an added column with a default
of 300 kB, and a result row of 1,500 values of 8 MB. After the first fix, `array_agg(…) FILTER (…)` got `54000` for two values out of
2 million rows.

**Cause.** A collected item was charged by its encoded size, though each is an object, and then for each row, whatever its filter kept.
`string_to_array` made all its parts before it counted them. Batches are sized by their stored bytes, which show neither a default that
no row stores nor a column that a select list names many times.

**Fix.** Items that pass their filter are charged as objects. Parts are made one by one. The arrays and documents that a function of a query
makes for one batch have a limit. Views keep their limits, so they take back what they stored.

The rows of a batch share one copy of a default. Pages of scans and of backfills count it, and `Rebatch` cuts the batches of such reads, and
of select lists that repeat a value. One row may take no more than one query may, and joins are charged for huge pairs.

**Test.** `CostlyQueriesTest.theElementsOfArraysAreCounted` and `LongStringsTest`.

**Cost.** A result row above a sixth of the heap gets `54000`.

**Tried in vain.** Charging joins for their pairs did not save a node from a join of 40 scans over values of 8 MB.

**Still open.** That join: each scan asks for its first page before anything is known of its size.

**Also open.** A tester of this fix found two more things, for which there was no time. `Collect` repeats a row by its weight before anything is
charged, so `string_agg` over a view of repeated rows kills every node. And the closer measuring enforces an estimate of eight times a list's
bytes, so a `string_agg` of 9 MB is refused where 0.2.0 answered. That stays for now, since without it nodes die.
