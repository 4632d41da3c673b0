# R45: with groups, a cut between two zones stopped all commits

**Found by** a tester of network faults, with 12 workers in three zones.

**How it showed.** The two zones without the leader lost each other, and no write was confirmed for 90 s. Without groups, commits resumed in 5 s.

**Cause.** `StallDetector` leaves out workers until no complaint is left. With groups only the relays complain, so it blamed one of them, and the next worker of that group took over.

**Fix.** The leader measures the cut (`CutSurvey`). When a commit is overdue and nobody is at work, both ends of the first awaited link call all workers, five times in 1.75 s.
If they miss each other, their two lists are the sides. The smaller is left out, and those of the larger who had been blamed are relied on again, since each shard needs two of them.

| Option | Verdict |
| --- | --- |
| Leave out the blamed relay's zone or group | Not built. A cut need not follow labels, groups span zones, and one broken link would cost a third of the cluster. |
| Have all workers call each other | Not built. That is a million connections at 1,000 workers, against 4,000. |

**Cost.** Those connections, at most once in 3.5 s while commits are overdue. Three new messages.

**Test.** `ZoneCutTest`, also with groups that span zones and a cut in one direction. A write is confirmed after about 3 s there.

**A worker that dies during the cut.** A tester of the core found that commits could then stop for over 80 s, also without groups. The simulation showed it for 2 of 32 victims and times.

- The side that was left out came back every few seconds, and each return was another stall. The survey now repeats while the cut lasts, and keeps that side out. It also runs without groups, and takes the awaited links in turn.
- That alone made one case worse. A shard whose middle replica had died had one left on each side, and waited for them to meet. Workers beyond a cut now count as absent, so such a shard gets another replica at once.

All 44 cases then passed, and `ZoneCutTest` keeps seven. The tester's script fails only in some runs, so its own cause is not proven. The survey costs its connections for as long as a cut lasts.

**A tester of that change** found two more forms. With two workers cut from three, a shard kept its two far replicas in sync for want of others, so none was rebuilt. They are now dropped (`aShardWithTwoReplicasBeyondTheCutGetsAnother`).
And a cut that moved to another link stalled for 11 s, since the first one's worker was still left out. A new cut now pardons it. `ReliableWorkersTest` checks that rule, though not the stall, and failed without it.
