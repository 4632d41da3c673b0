# Q21: `max_staleness` passed behind an open Kafka transaction

**Found by.** A tester of pins and subscriptions.

**How it showed.** While one producer left a transaction open, a sale by another was missing for as long, with lag 0 and no error.

**Cause.** The log's end was taken to be its last stable offset.

**Fix.** The monitor asks for the last written offset too. Staleness and `lag_events` go by that.

**Test.** `LogEndsTest` and `KafkaRulesTest.anOpenTransactionHoldsBackWhatFollowsItAndIsNoBacklog`.

**Tried in vain.** Using it for everything would have made one idle transaction put the whole cluster "behind", with longer epochs and
waiting backfills, although no work would help. So an epoch records both moments.

**Cost.** One more request to each leader in each round. A transaction that is open for longer than `max_staleness` now fails such queries,
even if nothing is behind it.
