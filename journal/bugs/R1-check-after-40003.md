# R1: the final check after 40003 missed a large commit

**Found by** a tester of writes, on real processes.

**How it showed.** A commit of 4 million rows timed out with `40003`. The manual's check 20 s later found none of them, and then they appeared. A client that loads them again counts them twice.

**Cause.** Since [B34's first fix](B34-large-change-cannot-be-read.md), a query reads a locked table's prior version and no longer waits. The check is such a query.
With DDL in the transaction no lock had ever made it wait: a new table is simply not there yet.

**Fix.** The two promises concern different writes. Readers may pass a write whose client still waits, since that client has been told nothing. Each request and each question after a write now
carries the newest epoch time at which its client waited, and the lock in the commit record keeps the latest (`WriteDoubt`). From 16 s later, the same bound that ends a write's validity:

- Gateways and serving nodes ignore the prior version, so queries and pins wait.
- A write with DDL stands still until its client is heard again, or the leader gives the transaction up.

Both go by epoch times alone, so a dead gateway or a lost message cannot break them.

| Option | Verdict |
| --- | --- |
| Give the prior version up some seconds after any write began | Not built. Every long load would stop its table's readers. |
| Have the gateway report the `40003` | Not built. That error also arises when the gateway cannot reach anybody. |
| Take an abandoned write back | Not built. A `TRUNCATE` removes its rows for good. |

**Cost.** Readers of a table wait for a write that outlasts its client by 16 s. After 16 s without commits they also wait until the writer's gateway has asked again. A lock stores one more number.

**Test.** `WritesInDoubtTest`, with a serving node, a silent gateway and a transaction with DDL.

**What the fix broke.** A tester found that a load with DDL which stood still kept its table locked for as long as other tables got large writes, since each restarted the leader's timer.
Its timer now runs while its own write is in doubt. [The first version of that](R86-abandoned-commit-fails-another-load.md) went by anybody's.
