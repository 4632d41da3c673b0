# R62: troubles with the progress topic

**Found by** a reviewer of the sinks, by reading.

**How it showed.** A transaction that nobody ends kept all sinks from opening until its timeout of a minute, and the error said that the brokers did not answer.
A progress topic that was not compacted was accepted, and retention then removed a quiet slice's position. Errors about that topic named the sink's own.

**Fix.** A writer that is held up for 3 s reads the key of the open transaction, which is its transactional id, and fences it. ([Later](sinks-hanging-position-blocks-all.md) it stopped waiting at all.) `CREATE SINK` refuses a progress
topic with retention, and an existing sink stops until that is mended. Errors name the topic that they are about.

**Test.** `KafkaSliceWriterTest.aPositionOfRelease040IsReadBehindATransactionThatNobodyWillEnd` and `troubleWithTheProgressTopicNamesThatTopic`.
Later the first failed with a reader that waits for open transactions, and the second with errors that name the wrong topic. Its check of retention was not tried alone.

**What is left.** A login without `DescribeConfigs` cannot check the topic. Its sink stops once the position is gone, as before.
