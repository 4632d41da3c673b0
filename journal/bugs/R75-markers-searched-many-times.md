# R75: overlapping transactions had a partition fetched 30 times

**Found by** a tester of Kafka sources.

**How it showed.** With 32 producers that committed at their own moments, a log of 59 MiB took 1,742 MiB of fetches.

**Cause.** A search for markers kept only those that it was for, so each new transaction had the same stretch read again.

**Fix.** `TransactionEnds` keeps all the markers that it passes, and goes on where it stopped. A producer's transactions that end alike share an entry. A new leader voids them all.

**Test.** `TransactionEndsTest`.

**Cost.** Up to 1,024 entries for a partition. Beyond those, searches repeat as before.
