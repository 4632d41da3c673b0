# H9: waits behind large writes had no bound, and a dead gateway's transaction could outlive it

**Found by.** The review of 14958fd2.

**How it showed.** From the manual and the code. Only `statement_timeout` ended a wait for a large write. A gateway that restarted
at once counted as the owner of its old transaction, whose timer every large write started again.

**Cause.** Nothing read the setting. `WriteTimers` went by the name of the gateway.

**Fix.** A statement that waits for an unlocked epoch, a `pin_epoch()` and a commit that the shard turns away as locked all fail
with `55P03` after `lock_timeout`. A gateway's requests bear the same number as its process's heartbeats, so any leader can tell from the log
whether the owner of a transaction is still heard.

A pin also waited for as long as large writes overlapped. After a second, its gateway now tells the shard of users' tables, and does so
again each second. For 3 s after each such word no large write begins there, so the pin waits only for those that are under way.

**Test.** `WithdrawalTest`, `WriteCallTest`, `WaitingPinsTest` and
`AbandonedWritesTest.aGatewaysNewProcessDoesNotKeepTheOldOnesTransactionAlive`.

**Tried in vain.** On paper: a fixed bound on the wait, which would make a backup fail beside a long load; and gaps between large writes
whether or not a pin waits, which would make short loads wait for long ones. A first fix had `WriteTimers` remember the process that it heard first,
which for a new leader could be the wrong one.

**Cost.** While a pin waits, and for up to 3 s more, so do large commits on any table. Small writes and transactions with DDL go on. The
shard stores one more entry.
