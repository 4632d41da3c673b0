# Tests that failed by chance

A commit that had passed all tests failed two of them in its next run, and four more failed soon after. Each had a cause.

| Test | Cause | Fix |
| --- | --- | --- |
| `KafkaTruncationTest`, new leaders and a compacted last record | **A defect.** A reader met a new Kafka leader before the monitor's proof of it was committed, and stopped the source for nothing. A loop of the test failed once in 40 rounds. | The reader waits until the committed proof says that none will come. The loop then passed 100 rounds, and two unit tests have the order that failed. |
| `BackupFolderTest` | The backup syncs the folders above its own. The test's model of a power cut then listed the system's temporary folder, and another program's file went meanwhile. | The model follows only its own folder. |
| `ConsoleTest`, a paused sink's age | The age rose only if the pause came before the sink's first send. | The test gives the sink a change to owe. |
| `ReplaceTest`, the deepest plans | **A defect.** A new view was compiled by whichever thread found its confirmation complete. A session's thread has a small stack, and Jackson's handling of the overflow left one of its classes unusable until a restart. A trace showed one view of three compiled there. | Sessions hand their DDL on through a planner's thread, which has a large stack. The overflow itself was not reproduced. |
| `ClusterSimulationTest`, seed 6 with groups, once other changes had reordered it | **A defect.** Lost packets held an epoch open for 4.8 s. Its plan said that a disk was full, so 19 writes were refused, although most came after it had room again. | Writes go by the newest plan that the worker has. If that one is late too, the same can happen. The first fix still took a budget of 0 for a full disk, which the last plan before a stop has too, and 42 seeds failed. |
| `GrayFailuresTest`, a lost disk beside a slow one, at 8b28f299a | The first fix of the deepest plans added a task to the router's loop, which changed every random delay after it. A write then took 12.6 s, where the limit is 10 and it had taken 9.3. Half of all seeds failed. | At first the task only moved to the gateway, and the test passed by luck. [Three causes](../after-a-fault.md#a-recovery-beside-a-slow-disk) were then fixed, and the task is back. |
| `KafkaTruncationTest`, a resume just after its partition moved | **A defect.** The monitor's last look had failed, and `RESUME WITH (history = 'available')` was refused at once as unreachable. | It waits 3 s for an answer first. `FirstViewTest` has the case. |
| `FaultsUnderLoadTest`, frames and indexes, at 4f718215b | **Known issue B34, and open.** After a kill of all nodes, the tables were within 2 s again, so the checker took the cluster for recovered. 0.2 s later the backlog's last events put an as-of join into a burst for one epoch, and one of 51,856 requests got `57P03`. All answers were right. The machine's other 16 CPUs were full. | Nothing, so it can fail again. Reads could wait for a short burst, as they do for sources that are apart. That changes what every burst shows, and came too late to be tested. |
| `FaultsUnderLoadTest`, all five, at 543a0068e | The machine's load was 175, from other work on the CPUs that the test takes for its own. Four broke only limits of time, and the fifth timed out. | Nothing. That is known issue R39. |

For the first, a fixed wait of 5 s was the simpler option. It is one more guess about time, and would have delayed every true stop.

## Making the tests cheaper

A full run takes 428 CPU-minutes, and about 19 minutes on 32 CPUs. The fault checker holds 16 CPUs for ten minutes and uses seven, and we left that, since its limits of time need them.

| Idea | Result, on a busy machine |
| --- | --- |
| Two compiler threads for the tests' nodes, not twelve | A node's first 10 s took 5.1 to 6.2 CPU s, against 5.6 to 8.3, in two clusters each. Kept. |
| Also higher thresholds, less inlining, or no replay of the cache's profiles | No more than the noise |
| Classes linked ahead of time | About 8%, and more memory for each small worker. Not kept. |
| Caching views' layouts for each catalog | Loading graphs is 6% of the simulation, but its catalogs change too often. Not kept. |
