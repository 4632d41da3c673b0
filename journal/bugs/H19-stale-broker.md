# H19: a fenced broker hid a partition, or stopped a source

**Found by.** A tester of the connectors.

**How it showed.** A broker that was cut off from its controller went on answering. A new partition was not read, and a new source stopped
as "created again".

**Cause.** Fewer partitions did not make a layout older, and a reader kept asking the same broker.

**Fix.** They do now. After any refusal a reader asks the next broker, and it believes in another topic only if all say so.

**Test.** `LayoutTest.soDoesAMissingPartition`. The recreated topic was checked with its reproduction only.
