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
