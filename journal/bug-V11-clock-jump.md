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
