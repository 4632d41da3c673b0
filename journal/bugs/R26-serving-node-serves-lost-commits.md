# R26: a serving node went on serving commits that the cluster had lost

**Found by** the fixer of the sinks, who looked for other users of [epoch numbers that are used again](R26-sink-skips-writes-after-lost-commits.md).

**How it showed.** A serving node kept running while all other nodes went back to old disks. It answered 2,001 rows where the cluster had one.

**Cause.** A gateway tells the coordinators its newest epoch, and they took any number for a commit that they had yet to hear of. So they confirmed the lost epoch, and
made every other gateway wait for that number. Only a serving node that restarts checked its history.

**Fix.** A gateway names its epoch as a `HistoryPoint`. A coordinator that does not know its generation neither confirms it nor sends updates. Whichever of the two has the later
generation can tell whether the histories have parted. The node then exits, since its caches and sessions all go by epoch numbers.

At first workers' nodes exited too, which `OldDisksTest` caught. They stay, because their word stops coordinators with old disks, but they answer no query.

**Test.** `SurvivingGatewaysTest`.
With the fix taken out later, two of its three cases failed. The third passed, but by then epochs' numbers [were no longer used again](R26-lost-pin-reads-another-history.md).

**Cost.** A coordinator that has not applied the newest generation's start confirmed none of its epochs, which was [a bug](R84-one-cut-link-stopped-a-gateways-reads.md).
