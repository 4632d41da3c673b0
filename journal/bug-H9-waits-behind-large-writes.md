# H9: lock_timeout was ignored, and a dead gateway's transaction could outlive it

**Found by.** The review of 14958fd2.

**How it showed.** From the manual and the code. Only `statement_timeout` ended a wait for a large write. A gateway that restarted
at once counted as the owner of its old transaction, whose timer every large write started again.

**Cause.** Nothing read the setting. `WriteTimers` went by the name of the gateway.

**Fix.** A statement that waits for an unlocked epoch, a `pin_epoch()` and a commit that the shard turns away as locked all fail
with `55P03` after `lock_timeout`. `WriteTimers` remembers which process it heard first, and takes any later one for silence.

**Test.** `WithdrawalTest.lockTimeoutEndsTheWaitForALargeWrite`, `WriteCallTest` and
`AbandonedWritesTest.aGatewaysNewProcessDoesNotKeepTheOldOnesTransactionAlive`.

**Still open.** Without a timeout, `pin_epoch()` waits for as long as large writes overlap. A fixed bound would make a backup fail
beside a long load, and holding new loads back would lock unrelated tables. If the leading coordinator changes while the gateway
restarts, the new leader still takes the new process for the owner.
