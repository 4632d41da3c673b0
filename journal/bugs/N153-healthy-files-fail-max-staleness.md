# N153: healthy files failed `max_staleness`

**Found by** the tester of sources, a model, who tried this round's fixes.

**How it showed.** Under a limit of 2 s, new subscriptions and a transaction's second query got `57P03`.

**Cause.** N32's fix waited for a look by taking a later epoch, which those cannot do. A subscription could also begin with nearly all of its limit used up.

**Fix.** If the newest epoch has the same files, its look counts for an earlier one too. So a transaction waits for a look, and keeps its epoch. A subscription begins with half of its limit left.

**Rejected.** Having each transaction's first query wait for all sources of files would delay those that read none.

**Test.** `SourceContractTest.aLookKeepsATransactionsEpochFreshUntilAFileComes`. The start of a subscription was checked only by the script that showed it.

**Cost.** Such a statement may wait up to 2 s.
