# A serializable transaction could write, and a skipped query was answered

**Found by** testers, as leads without a reproduction. Both showed on a real node.

**How it showed.** After `SERIALIZABLE, READ ONLY`, as a default or in `BEGIN`, `READ WRITE` was accepted, and the transaction wrote at `REPEATABLE READ`.
While messages were skipped after an error, the second simple query was answered.

**Cause.** A statement with both modes kept only its access mode. A skipped query made the session look as if at rest, so the short path took the next one.

**Fix.** The session keeps the level, and refuses any change that leaves this or the next transaction serializable and writable. A session that skips
is not at rest.

**Test.** `sql-modes-of-transactions.case`, `ProtocolTest`.
