# R93: a refused `BEGIN` let half a transaction commit

**Found by** a tester of the clients, on 39abd57c.

**How it showed.** Beside 1,000 sessions with ever new texts, transfers through pgjdbc got `53000` and were rolled back. Their debits stayed.

**Cause.** That driver sends a block's first statement right behind `BEGIN`, which in PostgreSQL cannot fail. Here `BEGIN` had dropped out of the cache of texts, and waited for a planner.
The fix of R42 refuses such work after 5 s, and in 0.4.0 a `statement_timeout` could end it. The session then stayed outside a block, so the `INSERT` committed by itself.

**Fix.** A lone statement that begins or ends a block is parsed at once, and waits for nothing. So a `COMMIT` is no longer refused for its text either.
A longer text that starts with `BEGIN`, and is refused or cancelled before it runs, leaves a failed block, as an error in its second statement would.

**Test.** `CrowdedPlannersTest` and `TransactionTest.aBeginThatGotNoTurnLeavesItsBlockFailed`.

A tester of the fix got past it with a comment or a `COMMIT` before `BEGIN`, and those now count too. A `BEGIN` behind any other statement does not run if that fails, as in PostgreSQL.
