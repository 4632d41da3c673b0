# Why views that are behind catch up slowly

**Problem.** At full size, the windows of the fraud rules [stayed behind](window-costs.md#behind-a-window-costs-more) while cores were idle. **That is not fixed.**

## What limits them

These come from reading the code.

| Limit | Effect |
| --- | --- |
| `PacedViews` cuts a view's rows when an epoch's work takes over 200 ms, and raises them only under 133 ms. | Epochs settle near the lower figure, of which their fixed cost takes much. |
| Its floor compares the CPU time of all lanes with a quarter of the elapsed time. | Where other work takes over 133 ms, all paced views together grow only to a quarter of one CPU on each worker, however many it has. |
| All views grow and shrink by the same factor. | A view keeps whatever share it began with. |
| Workers stop such input 100 ms into an epoch. | The last shards get none of it. |
| An epoch stays open for at most 200 ms. | A higher aim alone would make epochs queue up. |

## What was tried

The commit "Give views that are behind equal shares of the time that events leave" has one rule. Each view may have the CPU time of the costliest, scaled so that an epoch's work takes three
quarters of what its events are sized for. Workers stop at half of the deadline, and epochs stay open for up to the whole of it. The next commit takes it out.

Three nodes ran on four CPUs, which other jobs also used, to a degree that we did not record. A formula needed about 1.1 CPUs for its 9,000 events a second, and got a backlog from a flood of 5 s.
Then a view with four times its cost for a row got one too. Each figure is one run. Further runs got under half of the CPUs, and gave no figures.

| | Today | With the rule |
| --- | --- | --- |
| Alone: the formula's rows a second | 19,200 | 15,300 |
| Beside the other: its rows a second | 5,200 | 7,000 |
| Then: its CPUs, and the other's | 0.78, 1.31 | 1.15, 1.24 |
| The p99 age of a cheap view, in both cases | 0.28, 0.29 s | 0.50, 0.47 s |

The shares became equal, but we saw no gain in all, and the cheap view paid 0.2 s. With neither build did the formula keep up beside the other view.
The other work was light here, so these runs did not reach the second limit, which is the likely one at full size. In a model with eight lanes and 180 ms of other work, the rule gives a view 120 ms of each lane.
Today's floor comes to 6 ms.
