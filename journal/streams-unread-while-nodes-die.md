# Why a test's streams were cut off while nodes died

**Problem.** `SubscriptionsTest.streamsStayExactWhileNodesDie` was changed twice (326e329c, 924b04ba), on the belief that a restart can take over 30 s. A reader of the history asked why it should.

**What a run shows.** We ran the first version again, on three full CPUs beside another cluster. It failed as it had.

| Step | Took |
| --- | --- |
| Killing the node | 1.6 s |
| `cluster up` and `cluster status`, which start three JVMs in turn | 16.0 s |
| Catching up with the first stream, with 2.5 s of the test's own CPU time | 8.8 s |
| The second and third | 3.5 s |

So the restart took 16 s, and the fourth stream had been unread for 30 s because the test read them in turn. The manual says that it is then cut off. The 16 s were not divided further, and this is one run.

**Decision.** The first version was wrong, and is not restored. The second change keeps five streams that each pin once a second within the limit on pins.
What the first version did check is a backlog that spans a death. So the streams now stay unread for 10 s at each kill, however long the restart takes.
