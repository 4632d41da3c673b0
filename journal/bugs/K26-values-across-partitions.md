# K26: the first view of a Debezium topic that had gained partitions had outdated values

**Found by** a tester of the connectors.

**How it showed.** Up to 314 of 3,000 rows were wrong for good, although the topic had every value.

**Cause.** An update in a new partition was read before its key's first record. It was rejected and forgotten, and later updates took
the value that it had replaced. All of a row's columns also shared one lending partition, which is wrong once a key has had three.

**Fix.** Such an update [is applied](K24-unknown-values-left-rows-stale.md), and the older records fill in what it left out. Each
column remembers its own lender, also if the key stays in its partition, since it may have been in another in between. A tester of
these fixes showed that with a topic that grew from 2 to 3 to 4 partitions.

**Test.** `UnknownValuesTest.eachValueComesFromTheLastRecordThatHasItHoweverThePartitionsInterleave`.

**Cost.** The update stays listed among the rejected events after its value has come. `Doubts` has a second stored form, and a row
whose last update left a value out stores about 40 more bytes.
