# Testing sorted runs, lasting extremes and shipped sketches

A model that had not written them read these parts for counter-examples, and then ran real nodes.

## What broke

| Find | Kind | Outcome |
| --- | --- | --- |
| `max` over a frame's `max` or `count`, with `RANGE '1 month' PRECEDING`. No frame starts before an earlier row's, so a new row can push others out. Days of a time zone do the same. | Wrong answer | Such frames have no trend. `LastingExtremesTest` |
| `max` over a frame's `max` of a numeric without a scale kept 5.0 after that had become 5.00. | Wrong spelling | The same, for all types with several spellings. |
| A replacement that leaves out one of two joined aggregates kept no state, since the inference changed with the severed input. | Needless backfill or `55000` | A kept aggregate keeps its form. So a replaced view of 0.5.0 loses its sets only if that aggregate is built again. |
| Deleting half of an indexed table on a full disk of 60 MiB made room for 20,000 rows, and under 0.5.0 for 232,000. Deletions only added runs, and merges waited for room. | A full disk stays full | An index that has lost a sixteenth of its rows merges one node at a time, in the reserve. On 200 MiB, live rows then fell from 159 to 142 MB within 40 s. `SortedRunsTest` |
| On 60 MiB, with a reserve of 4, the log can outgrow the room for its checkpoint, and `DELETE` is then refused for good. It happened in most runs, while filling or while deleting. | Stall | **Open, as B60.** |

0.5.0 passes B60's script, and dropping an index ends the stall. It has three likely causes, of which none is proven. The new merges in the reserve may take its last room. Nodes that were refused their merges become overdue together. And a write's admission counts neither merges nor the lasting room of deletions. Letting new rows merge in step, while eight times their size was free, only moved the failure from one index to two. That was committed and taken out again.

## What held

A cluster of 0.5.0 with an index was upgraded, with three nodes of 1 GiB and a serving node. It got three more indexes: of a table, of a view in falling order, and of a view with equal rows. Up to 200,000 rows changed their length across the 80 bytes, in writes of 1 to 150,000 rows.
Over 1,000 ranges, forwards and backwards, equalled a model's, also at pins and on the serving node. So did three subscriptions, through five kills and `ADD COLUMN`, and copies restored from both kinds of backup.

Reading found nothing in the sketches that ship rows. They were not run beyond their tests. No SQL ran on an index larger than memory, which only `SortedRunsTest` covers.

## A row that is taken back too often

By reading, no ordinary statement gets there. An index retracts what its relation had shown, and whatever changes a formula builds the index again. What is left is a formula whose result changes under a stored row, as with new rules of a time zone. That marks the view, so a user must first run `ACCEPT STATE` on state that is wrong. This was not run, and we left it.
