# Testing rankings without lockstep

A model that had not written [the reviews](../rankings-without-lockstep.md) or [the shorter routes](../shorter-routes.md) tried to break them.

## What broke

**One user could roll all tables back every 7 s.** A view can miss a review only a few times, but a new view starts afresh. A loop created a ranking, filled its table twice, waited 6 s and deleted the leaders.
On three real nodes that gave 7 rollbacks in 60 s. Another table's writes, which took 24 ms at the median, waited up to 1.1 s, and none failed. Now a miss is followed by ten minutes of reviews, which is how release 0.5.0 ran every epoch.
A new leader starts that count afresh.

**`WritesInDoubtTest` failed in 3 of 16 seeds,** and the product was right. The test moved all clocks by 3 s in each epoch, but an epoch's time stays within 1 s of what the other coordinators last said, which they do every 300 ms.
In exactly those three seeds, the last epoch before the read leapt by 17 s, which puts any write in doubt. In 8 of the other 13, under 16 s had passed by the read, so that it proved nothing. The test now waits for each of two jumps of 12 s, and passed with 24 seeds.
