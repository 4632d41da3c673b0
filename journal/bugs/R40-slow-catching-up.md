# R40: a view that is behind catches up slowly on idle cores

**Found by** a reader of [the journal](../catching-up.md).

**Cause.** Where other work fills an epoch's time, a paced view gets a floor of a quarter of that time. That was counted in CPU time, so all lanes together had a quarter of one.

**Fix.** Workers report by how much a paced view has lengthened the epoch. While the sources keep up and the lanes have room, the floor applies to that.

**Not taken.** Multiplying the floor by the number of lanes would make epochs grow without end, if the view's work lies in one shard.

**Test.** `PacedSharesTest.besideSlowWorkAViewGetsAQuarterOfTheEpochOnlyOnIdleLanes`. In its model, each of eight lanes gave the view 11 ms without the fix, and 110 ms with it.
One pair of real runs proves nothing: the view was 3.6 times as fast with the fix, but only 0.1 of three shared CPUs were idle, and a cheap view trailed by 3.5 s in both.

**Cost.** Such epochs are a third longer.

## Beside a window

**How it showed.** The main job trailed by 29 s beside the fraud rules' windows. `views/window-that-catches-up-delays-others.py` shows the like on three CPUs.

**Cause.** A trace of each epoch showed the window's allowance at its greatest, 1.6 million rows, whenever it ran: a window in a burst is never cut, since small steps only add bursts.
Its epochs took 0.5 to 1 s, so the leader cut the source's budget instead, from 50,000 events to 3,456. The source gave way to the view that was meant to give way.

**Fix.** While sources catch up, a paced window that is already unreadable takes no input. Like a backfill, it goes on once they have gained nothing for 10 s.

| | The cheap view's worst age |
| --- | --- |
| Before | 20.7 s, 18.5 s |
| After | 2.1 s, 2.2 s |

**Test.** `PacedSharesTest.aWindowInABurstRestsWhileSourcesCatchUpButNotForGood`.

**Cost.** Such a window also waits for the backlog of a source that it does not read.

**Left.** It rests only once it is paced and the sources are 0.75 s behind, and three slow epochs are then under way. At its onset the lag reached 7 s, as in [B36](B36-costly-view-is-noticed-late.md). The full-size run was not repeated.
