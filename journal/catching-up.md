# How much time views get to catch up

**Problem.** At full size, the windows of the fraud rules [stayed behind](window-costs.md#behind-a-window-costs-more) while cores were idle.

**Today** the shares of paced views follow from [measured prices](steering-by-prices.md). The loop on this page gave each the CPU time of the costliest, scaled so that an epoch's work took three quarters of what its events were sized for. It was not measured at full size.

## What limited them

These come from reading the earlier code.

| Limit | Effect |
| --- | --- |
| `PacedViews` cuts a view's rows when an epoch's work takes over 200 ms, and raises them only under 133 ms. | Epochs settle near the lower figure, of which their fixed cost takes much. |
| Its floor compares the CPU time of all lanes with a quarter of the elapsed time. | Where other work takes over 133 ms, all paced views together grow only to a quarter of one CPU on each worker, however many it has. |
| All views grow and shrink by the same factor. | A view keeps whatever share it began with. |
| Workers stop such input 100 ms into an epoch. | The last shards get none of it. |
| An epoch stays open for at most 200 ms. | A higher aim alone would make epochs queue up. |

## What it gained

Three nodes had four CPUs of a busy machine. A formula needed about one CPU for its 9,000 events a second, and all else another. It got a backlog from a flood of 3 s.
Then it got a second one, together with a view of five times its cost for a row, which stayed behind. The builds ran alternately. The changes were not measured one by one.

| | Before | After |
| --- | --- | --- |
| Alone: seconds to catch up | 4, 6, 4, 7 | 2, 3, 4, 4 |
| Beside the other: its rows a second | 12,600 and 8,750 | 14,400 and 14,000 |
| Then: its CPUs, and the other's | 1.1 and 2.1 | 1.5 and 1.5 |
| Idle CPUs in both cases | 0.1 to 0.3 | 0.2 to 0.3 |
| The p99 age of a cheap view in both cases | 0.24 to 0.32 s | 0.45 to 0.66 s |
| The same at the onset of the second flood | 0.44 and 1.35 s | 1.13 and 0.97 s |

So the shares are equal, and the other views pay about 0.2 s. An earlier pair, on CPUs that other jobs also used, showed a loss: 19,200 rows a second before, and 15,300 after.

The other work was light, so no run had many idle cores or reached the second limit, which is the likely one at full size. The last two pairs added a formula over one group
to make every epoch slow, which it did not. In the model of `PacedSharesTest`, with eight lanes and 180 ms of other work, a view gets 120 ms of each lane, where the floor comes to 6 ms.

## What is left

- Where other work takes over 300 ms of each epoch, or 190 ms while epochs are sized for bystanders, paced views still get only [the floor](bugs/R40-slow-catching-up.md).
- Workers' deadline still cuts the last shards off, if a view's cost lies in its first stage.
- A window in a burst still gets ever more rows, even while sources are catching up.
