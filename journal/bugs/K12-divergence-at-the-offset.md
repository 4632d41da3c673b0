# K12: a divergence that ended at the offset was missed

**Found by.** The review of release 0.2.0, by reading. A tester of the connectors reproduced it.

**How it showed.** After two unclean elections, other events stood at exactly the offsets that had been read. The view summed 1501 where
Kafka had 1051.

**Cause.** A broker that does not know the last leader epoch was believed if it named an end at the offset, since a copy of a compacted log
answers the same.

**Fix.** The reader then fetches the record before the offset again, and stops if that is of an earlier leader. That needs the record's own
leader epoch, so a mark that is only an upper bound, as after `'latest'`, is stored as such.

**Test.** `KafkaRulesTest.afterAnOutageReadingGoesOnUnlessTheLogLostWhatWasRead`.

**What is left.** This page covers only the row's first sentence.
