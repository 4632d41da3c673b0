# H43: many small workers leave the tables stale

**Found by** the runs with [a thousand workers](../a-thousand-workers.md), whose page has an epoch's timeline. It is not fixed. [Later runs](../runs/many-machines.md) have what was tried, and what is left.

**Test.** `faults/many-small-workers-trail.py` has small workers on three CPUs of one machine. Each figure is the worst age in one run.

| Events a second | Workers | A kill | Worst age |
| --- | --- | --- | --- |
| 100,000 | 3, 24, 40 | No | 0.2 s, 2.2 s, 0.9 s |
| 300,000, as in the script | 3, 40 | One worker | 0.3 s, 2.3 s |

So it passes 2 s only narrowly. One machine cannot show the slowest of a hundred hosts, or their links.
