# B11: refusals within the limits, and limits that were silent

**Found by** the review of 14958fd2, without reproductions.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A chain of 32 `WITH` queries counted as over 1,000 tables. | Each was also bound where it is defined, with all before it. | Only one that is unused or has parameters is. A chain may have 100. |
| `generate_series` of 3 billion got `54000`. | The starts of all its pieces were one array. | Pieces come in as many levels as the bounds need. |
| `READ WRITE` was accepted after a read-only transaction's first query. | Nothing checked it. | It gets `25001`. |
| At 128 pins, `PIN EVERY` sent no pins and no error. | Every failed pin was left to the next epoch. | A limit ends the stream with `53000`. |
| A look-up of over 1,048,576 combinations of keys gets `54000`. | No page stated the limit. | The manual does. |

Three items no longer show. Lone `UPDATE`s with 100 kB of text, of up to 1,500 rows, succeed on a node of 1 GiB. A view that looks up the groups of a
suspended one stops no other. And, by reading only, a cancelled commit with DDL gives `57014`.

**Test.** `sql-within-the-limits.case`, `sql-modes-of-transactions.case`, `SubscribeTest`, `SuspensionTest`.

**Tried in vain.** Without a bound on the chain, binding overflowed a small stack.

**Cost.** A stream with `PIN EVERY` also ends while a disk is too full for pins. A chain of `WITH` queries that all have parameters still ends at about 30.
