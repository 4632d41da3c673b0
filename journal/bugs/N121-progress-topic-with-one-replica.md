# N121: one lost broker ended a sink to a replicated topic

**Found by** a tester of [the clients and connectors](../runs/tested-clients.md).

**How it showed.** A first sink's topic had one replica, and so had the progress topic that it created. When that broker was lost, so were the positions of all later sinks.

**Cause.** The shared topic took its replicas from whichever sink came first.

**Fix.** It is created with three replicas if there are so many brokers. A new sink is refused if an existing one has fewer than three, and fewer than the sink's own topic.

**Test.** `KafkaSliceWriterTest.aProgressTopicIsNoWeakerThanTheTopicsOfLaterSinks`.

**Cost.** A progress topic that an earlier release created is not reassigned. Sinks that already use it go on as before.
