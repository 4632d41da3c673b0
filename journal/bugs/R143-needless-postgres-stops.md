# R143: three needless refusals of a PostgreSQL source

**Found by** [a tester of that source](../runs/tested-postgres.md). Two are fixed.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A new default and a `TRUNCATE` at once stopped the source. | Without a TOAST table, they leave the traces of `ALTER COLUMN … TYPE … USING`. | If all types are the same, the table is copied again, which is right for both. | `PostgresChangesTest.aTableThatMayHaveBeenConvertedIsCopiedAgain` |
| In a restored copy without the password, `snapshot = 'again'` waited for ever. | The wait did not ask why nothing was read. | It fails, and names the password. | `PostgresHalvesTest.copiesOfBothKindsHaveTheRowsThatWereServed` |

**Cost.** Such a conversion no longer stops the source, so its tables are stale during that copy without anybody having asked for it.

**What is left.** A view that is replaced while its source stands inside a transaction is unreadable until that goes on, since the new version has no earlier rows. Refusing the replacement was considered, and not built. A new snapshot can need a widening or a replacement first, and would then have no way on.
