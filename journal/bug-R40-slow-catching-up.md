# R40: a view that is behind catches up slowly on idle cores

**Found by** a reader of [the journal](catching-up.md).

**Cause.** Where other work fills an epoch's time, a paced view gets a floor of a quarter of that time. That was counted in CPU time, so all lanes together had a quarter of one.

**Fix.** Workers report by how much a paced view has lengthened the epoch. While the sources keep up and the lanes have room, the floor applies to that.

**Not taken.** Multiplying the floor by the number of lanes would make epochs grow without end, if the view's work lies in one shard.

**Test.** `PacedSharesTest.besideSlowWorkAViewGetsAQuarterOfTheEpochOnlyOnIdleLanes`. In its model, each of eight lanes gave the view 11 ms without the fix, and 110 ms with it.
One pair of real runs proves nothing: the view was 3.6 times as fast with the fix, but only 0.1 of three shared CPUs were idle, and a cheap view trailed by 3.5 s in both.

**Cost.** Such epochs are a third longer.

**Left.** The main job trailed by 29 s beside the fraud rules' windows. That needs the full-size run, which was not repeated. By reading, a window in a burst gets ever more rows, even while sources catch up.
