# Logging only what changes in an index's pages

**Problem.** An index in [sorted runs](sorted-runs.md) never changed a page, but wrote a new one. So one row's update logged two pages and their nodes, and a quiet merge logged every page that it reached. Continuous backups carry the same bytes.

**Today.** A page with few changes keeps its key and its bounds, and only the revision in its id rises. A delta can give a value as stretches of the old one with new bytes between them.

## Figures

The program of sorted-runs.md ran one shard with random rows of 20 bytes, on a very busy virtual machine. Each figure is one run, and bytes repeat exactly.

| Work | Delta, bytes a change, before → after | Leader's CPU ns a change |
| --- | --- | --- |
| One update an epoch, 200,000 rows | 1,808 → **120** (row by row: 30) | 47,500 → 50,900 |
| A quiet merge of 500,000 rows, for each row | 23.4 → **4.4** | 93 → 192 |
| 20 updates an epoch, 100,000 rows | 203 → 185 | 2,285 → 2,463 |
| 500 updates an epoch, 500,000 rows | 143 → 139 (row by row: 23) | 761 → 751 |

So a busy index whose changes do not cancel still logs six times what it did row by row. Most of that is runs that are merged with each other, where no one old page is the base.

Before this change, three nodes ran a table of 2 million rows with an index, through SQL, once on each version. Bytes are all that the nodes wrote to files and sockets, so they include checkpoints.

| Statement | Median ms, 0.5.0 → runs | Bytes a row |
| --- | --- | --- |
| `INSERT` of 50,000 rows | 320 → 281 | 209 → 282 |
| `UPDATE` of 1 row | 8.3 → 7.7 | 28,500 → 58,000 |
| Of 100 | 9.8 → 10.6 | 562 → 1,739 |
| Of 2,000 | 29.1 → 30.5 | 185 → 452 |
| A page of 20 rows after those | 0.25 → 0.24 | |

No client waits longer, so bytes were the cost to remove. The merge of 170 ms did not show there: the slowest write after the load took 39 ms, against 38. That store fitted its memory, and the cause is still not known.

With splices, one node had 200,000 such rows and a continuous backup. That grew by 330 bytes for each single `UPDATE`, against 246 under 0.5.0, and by 91 bytes a row for updates of 100 rows, against 41. Each is one run.

## Options

| Option | Outcome |
| --- | --- |
| Change pages in place, with the store's usual patch | That is an XOR, so an insertion changes half of the page, and its masks take an eighth of each page and node. About half of the bytes, by sums. Not built. |
| Gather single changes in a small page above the root | About a third, by sums, and a calm index would always have runs. Not built. |
| Deflate with the old page as its dictionary | One library call, but we reckoned with 25 µs for each page and node. Not built. |
| Splice every page that is merged | Loading logged 95 bytes and not 120, but a busy leader took 1,009 ns and not 752. That is the commit "Revise an index's pages in place". |
| **Splice pages with up to 512 bytes of changes, and all in a quiet merge** | The figures above. |

## What it must not do

The store takes the size of its log for that of a spilled replica's next checkpoint. With splices, 30 logged bytes can stand for 2 KiB. So an index splices only while the fullest disk has 32 times its shard's greatest possible size free, which is 2.6 GB for a million rows.

`D` frames keep their version. Only tables in runs have splices, and no earlier release has those.

## A full disk (B60)

Deleting a fifth of an indexed table on a full disk of 60 MiB adds 3.8 to 4.2 MB of segments before any are freed, and the reserve is 4 MiB. Release 0.5.0 added 3.8 MB in its one run and passed. Of two runs with sorted runs, one passed and one stuck.

Handing a short disk's deletions straight down to their pages, with splices, made it worse: in three runs the first `DELETE` failed. Replicas on such a disk are spilled, and their first change to a page is logged whole. That trial was five lines, and was not committed.

The commit "Merge an index's deletions on a short disk, however few" dropped the sixteenth there. A simulated node of 60 MiB then got through the deletions, but three of five sizes still stuck, as did all three real runs. It was taken out again.

Those runs showed that **sifting would not help**: old versions were under 1 MB. The log held 3.3, 4.7 and 7.9 MB, and 4.0, 5.4 and 3.4 were free, while the file `reserve` was still there. No file of the log goes before all replicas have had a checkpoint.
Those are reckoned at 1.25 times the log, so by reading `canTrimAll` says no, and none is tried. In the third run one `DELETE` had logged 5 MB, probably for nodes that became overdue together.
What is left to try is to let a round that frees the log use the file `reserve`, and to count a write's overdue merges when it is admitted.
