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
would store wrong times after every true one. (The last section does so after all, and refuses instead of storing.)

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

## A leap must last

A reader of this page pointed out that the way on can cost totals, although the leader can see a leap: its monotonic clock does not explain it.

**Fix.** `ClockLeaps` keeps the agreed time's lead over the leader's monotonic clock. If that grows by over 15 s, the epochs' time goes on at the old lead, and their commits carry the flag that
refuses what uses `now()`. If the clocks come back, no row has expired and nobody need act. If the leap lasts as long as it is large, or 5 minutes, it is followed. A new leader finds the flag in the last
commit and doubts anew. `RESET TIME` is refused meanwhile, since it would suspend views that are right.

| Option | Why, or why not |
| --- | --- |
| Serve the held time | It is wrong after every true correction or suspension. |
| Compare each epoch with the one before | Heartbeats that were held up lower the agreed time, and its return would pass for a leap. So a lower lead must last 5 minutes too. |
| Doubt the time after each restart | An outage looks like a leap, so every cluster would refuse after one. |
| Let `RESET TIME` confirm a leap | One statement would have a harmless meaning and a costly one, and the clocks could change between them. |
| A flag of its own | It would change the commit's format for the sake of a message. The one message names both directions. |
| A threshold of 10 s, as for refusals | `WritesInDoubtTest` steps the clocks by 12 s. A wrong step of 15 s costs only 5 s of refusals. |

**What failed.** `StalenessTest` caught the first version, which gave 14 s of staleness after an outage of 45 s. A held time trails by the outage, and `LogEnds` took that for a lead of the new leader's clock. It now overstates instead.

**Test.** `ClockTest.aLeapThatIsTakenBackExpiresNoRowAndNeedsNoReset`, `aLeapThatLastsIsFollowed` and `anOutageOrAFreezeIsNoLeap`. Four older tests there now let their jumps last, so as to be followed.

**Cost.** After a true correction, or a suspension that the monotonic clock misses, what uses `now()` is refused for up to 5 minutes. A change of leader starts that wait again.

**Left.** A leap that outlasts the wait, or that comes before a leader's first epoch, is followed as before. The reproduction now shows the latter. Backups and archives still go by the agreed time at once.
