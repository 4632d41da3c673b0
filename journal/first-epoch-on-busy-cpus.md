# The first epoch of events on busy CPUs

**The problem.** `FaultsUnderLoadTest` failed twice on a busy machine, before its first fault. The first epoch with events from Kafka took over 6 s, and a worker was left out for it.

**A wrong guess.** It looked like a regression, but 0dbbeebd stalls in the same way on four shared CPUs.

**What the node did.** Linux's `schedstat` showed that the lanes ran for 2 s in all, and waited over 30 s for a CPU. The JVM's log of loaded classes and the threads' niceness showed the rest.

- A lane made the process's first decoder, which took it 5 s at nice 5, mostly for the classes of Avro and Jackson. The other lane waited for those classes.
- The threads that fetch from Kafka mostly ran at nice 5 too. A loop's thread started with its first task, and so inherited the niceness of a lane.

**The fix.** One thread of ordinary priority starts all loops. Starting them all at once would cost each small worker threads that it never uses. A reader also has one decoder made, and thrown away,
as it opens. Making each lane's decoder then would cost idle topics 128 KiB or more for each lane.

These are the seconds from the start of the test's load until events showed, in alternating runs on four CPUs that other programs shared. The producers take about 2 s of that.

| Build | | | | |
| --- | --- | --- | --- | --- |
| 0dbbeebd | 16.2 | 10.0 | 7.7 | 8.9 |
| With both changes | 60.1 | 7.3 | 5.3 | 6.2 |

The run of 60.1 s got only 1.3 of the CPUs, and the others 3.1 to 4. The one run with only the early decoder got 1.7 and took 32.1 s, so what each change gains by itself is unknown.

**What remains.** Lanes still meet the operators' cold code at nice 5, so other programs on the same CPUs can delay that epoch without limit.

**A sibling.** `cluster up` made the cache of classes at nice 19, and waited for it. Beside four busy loops on four CPUs, its node was ready after 26 s, and the cache's process had had 1 s of CPU time
after 85 s. At ordinary priority the command took 38 s. That is one run each.
