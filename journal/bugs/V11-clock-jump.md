# V11: one clock that jumped held now() ahead for good

**Found by** the review of 14958fd2.

**How it showed.** The leading coordinator's clock was an hour ahead for 3 s. `now()` stayed there, and a view of the last minute
counted no new events.

**Cause.** An epoch's time came from the leader's clock alone, and never falls.

**Fix.** Coordinators' heartbeats carry their time of day, and an epoch's time is at most 1 s ahead of what a majority of them has
reached. A sole coordinator goes by a majority of all nodes that call it, if there are three or more. A smaller cluster has no such
guard, and nor has one whose majority jumps.

A tester of the core then restarted a sole coordinator with its clock ahead. Its first epoch opened before the other nodes' next call, so it
went by its own clock. Workers' heartbeats, without which no epoch opens, now carry the time too. A tester of that fix paused the coordinator
for 15 s instead, after which it had dropped the others' clocks as too old. Workers' last readings now count whenever fewer than two other nodes are heard.

**Test.** `ClockTest`.

**Cost.** One more field in heartbeats, and in each node's call. `now()` follows the majority if that is behind. Nodes without a worker call
every 5 s, so a sole coordinator may take that long to follow a true correction.

**What is left.** With one clock, or two that differ, no fix is possible. A wrong jump looks just like a correction or the end of a suspension, and `now()` may
not fall, since views have dropped rows by it. Following a jump only after a while would cover only jumps that are shorter than that, and
would store wrong times after every true one.

## Once the clocks are back

The jump cannot be told from a correction, but its end can: the epoch's time is then ahead of the clocks. Until now that gave wrong answers with no error.

| Option | Why, or why not |
| --- | --- |
| Let the epoch's time fall | Views have dropped rows by it, and writes' deadlines rest on it. |
| Let only the queries' `now()` fall | Breaks the promise that it never falls, in silence, for a program that keeps it as a cursor. |
| **Refuse what depends on it** | Chosen. |

**Fix.** A commit says whether its time is over 10 s ahead of the agreed clock. Queries, writes and defaults that use `now()` then get `57P03`, and so do the views that use it and those over them. Their sinks wait.

**Test.** `ClockTest.whatDependsOnATimeThatIsAheadOfTheClocksIsRefusedUntilTheyReachIt` was written first, and got a time that was three minutes ahead. Writes and a backup were tried on a real node under libfaketime.

**Cost.** The refusals lasted as long as the jump was large, and pins waited for the refused views. Answers during the jump itself go by the wrong clock.

A tester of this change found that `COPY` was refused for a `DEFAULT now()` although it gave that column itself. It no longer asks for the time then (`DefaultsTest`).

## A way on

After a jump of a year, nothing ended the refusals. The standing time also kept idle partitions from counting as idle, and reservations of tables from lapsing.

| Option | Why, or why not |
| --- | --- |
| Let the time fall by itself | A clock that is wrongly set back looks the same. Views would be given up for a mistake that a minute's wait mends. |
| Let it fall, and only mark the views | Their filters would go on, and retract rows a second time that had expired in the jump. `ACCEPT STATE` would then serve that. |
| Stop those views as a whole | Loses the totals below the filter, which are right and may have no history left. |
| **An administrator lets it fall, and only the filters stop** | Chosen. |

**Fix.** `ALTER CLUSTER RESET TIME` counts up a number in the catalog, and suspends each view at its `now()` filters (`TimeResets`). The first epoch with that catalog takes the
clocks' time (`EpochTime`), so a failover or a backup has both or neither. A write names the count of its deadline, and is late under any other. Times that large writes, bursts and quiet
partitions have noted are cut to the new time. Until the reset, the views count as failing, so pins are granted.

**Test.** `ClockTest.aResetEndsTheRefusalsAndNoViewServesTheRowsOfTheLaterTime`, and a case in `WriteSequencerTest`. A real node under libfaketime jumped by a year, with an index, a sink, a pin
and a restart. A view that filtered groups kept its totals, although Kafka had lost their events.

**Cost.** A view that filters events needs their history again, or `history = 'discard'`. Sinks over such views stop, and must be created again. The command is refused while such a view is being built.

**Left.** Nothing mends by itself, so the first reproduction still fails. A reader of the changed tests pointed that out, after I had taken the bug off the list.
