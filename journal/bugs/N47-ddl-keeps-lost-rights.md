# N47: after DDL in a transaction, lost rights still worked

**Found by** a tester of release 0.6.0's teams and transactions.

**How it showed.** A user read a view after its `REVOKE`. A demoted administrator wrote files on a node, and made a superuser and took that role. A lost `pg_read_all_data` still unmasked errors.

**Cause.** Rights were judged on the transaction's old catalog, and only some were checked again on the newest.

**Fix.** Every check has [one judge](../one-judge-of-a-transaction.md): the newest catalog, with the transaction's steps run again on it.

**Test.** `LostRightsTest.aStatementGetsTheSameVerdictAfterHarmlessDdl`, and the two tests after it.

**The same mistake elsewhere.** All of these are fixed, and are in those tests.

- The search path and `SET ROLE` went by the old catalog.
- A commit did not ask again for the right to `COPY` from a URL.
- A commit passed over the right to a view that had been replaced since.
- A right that was *gained* did not count after DDL.

**Beside it.** A user who kept committing DDL with writes could make the `REVOKE` of her role fail with `40001`, since any change of a user overlapped her footprint. Now only a user who comes, goes or joins a role does. `ALTER SCHEMA` no longer overlaps all other DDL. `FootprintTest` has both.
