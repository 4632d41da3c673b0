# Testing the rule that leaves slow machines out

A model that had not written [the rule](../leaving-out.md) read it, and tried it in the simulation and on real nodes.

## What broke

| Find | Cause | Now |
| --- | --- | --- |
| **A serving node answered with no rows** for a view that had replaced a ranking by its aggregate. The code of 0.5.0 has the same gap. | The view's rows lay in the kept aggregate's table, which serving nodes do not store. Their directory then said that no shard had any. | A replacement stores such rows apart, and a scan of a table that the node lacks is refused. R115 is the rest. |
| A flapping leader was waited for through each stop. | See below. | Fixed in `CpuShortage`. |
| The log advised to start workers that were loading. | | It says that they load. |

Seed 7002 of a new mix of faults with serving nodes found the first. Storing the rows apart in every case failed `FailingReplacementsTest`:
a column that fails then also fails the views that read only the others. So views with such columns keep their rows in place.
The mix in `ClusterSimulationTest` has no serving nodes, since one of its formulas can meet R115.

## Why a flapping leader cost so much

The guess had been that stand-ins are fetched too fast. But three nodes, which have no stand-ins, were 4.4 s stale at 44% of their CPUs.
The new leader's own compiler kept its thread waiting for 24% of a second. From 25% of half a second on, a node counted as starved, allowed others 4 s of silence, and doubled
the limit for leaving one out. So the new generation waited for the stopped node, and took it in. With a shortage shown in the simulation, flapping costs 3.3 s, also after its first seconds.
A wait now counts only if it exceeds two thirds of the share that the process itself ran.

These are the seconds from a fault's start to the first commit of the next generation, on five nodes. The second run after the fix also paced members' transfers when far behind.

| Fault | Before, one run | After, two runs |
| --- | --- | --- |
| Flapping leader | 6.8, with the old leader as a member, and a second rollback | 1.5 and 3.7, without it |
| Flapping worker | 1.8 | 2.0 and 2.4 |
| Hard stutter of the leader | 4.7 | 3.7 and 3.5 |
| Slow links of the leader | 4.3 | 5.1 and 6.3 |
| One narrow link | 4.1 | 3.4, in one run |

**The goal of 3 s is still missed, and these runs cannot say by how much.** The host withheld a quarter of the CPU time in two of the three, and at 2 million events a second the nodes were 83 to 88% busy before any fault.
The p99 of freshness was 15 and 12 s for flapping before, and 19 and 17 s after. For the hard stutter it was 15 s before, and 7 and 8 after. For slow links it was 7, and 6 twice, and for the narrow link 2.4 and 2.6.
In the run with the paced transfers, two clusters of four were over 80 s behind before their fault, for a reason that is not known. That change was left out. No wrong answer was seen, but some runs were cut off before their last check.

The logs show two more causes. A new leader takes a stuttering predecessor in as a member, and leaves it out only a second later, probably since reports from around a silence are not believed.
And beside a far predecessor, a new generation's first commit takes 2 s.

## What held

In the simulation: a lost disk while one of three or five nodes is out, drains, a restart, a slow zone, a slow serving node, and a power cut beside a slow node.
While one machine leads all shards, confirmed writes survive the loss of its disks, since commits wait for the machine that is out. The other 29 new seeds passed.
A drain waits up to 20 s while another worker is out, as it does beside one that is down.

`InterruptionsTest.aDiskThatHangsIsLeftOutWithoutARollback` is unchanged, and asserts what the deleted test of `StallDetector` did.

## Not tried

A large scan, a backfill, a hot key, general overload, joins and groups on real nodes. Reads that avoid slow replicas, and `/ready`, were only read.
A gateway that is always over 10 ms farther than the median one is never ready, which would stall a rolling restart that waits for it.
