# The console: double clicks, rollbacks, wide results and the User box

**Found by** the review of release 0.3.0, in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a logout, the User box kept all that was typed there. | [S4](S4-console-undo.md) swapped two of the three fields, and a page has one history of undo. | Each login swaps that field too, and a logout resets it. |
| A double click on Run cancelled the run. | Cancel appeared where Run had been. | Cancel always has its place, and is only disabled. |
| A double click wrote twice. | A write is quicker than the second click. | The browser's own count of clicks decides, so there is no timer. A held Ctrl-Enter counts once too. |
| A run that rolled back said "Rows changed: 1". | Each count was shown as it came. | `ROLLBACK` marks all since the last end of a transaction, also what came before `BEGIN`. |
| A result of 100 columns made the node look silent. | Laying out 100,000 cells kept the page from polling. | A run shows 5,000 values at a time, in pages. |
| One suspended view hid the freshness of all. | One unknown staleness made the greatest unknown. | The figure is the greatest known one, with the number of unknown ones. |

Adding rows while the user scrolls was the other option for wide results. The table would then grow back to the size that stalls the page.

**Test.** `ConsoleTest`, in Chromium.
