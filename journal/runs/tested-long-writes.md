# Testing long and costly statements

The tester of long and costly statements tried to break the fixes for [N161](../bugs/N161-long-delete.md), [N162](../bugs/N162-one-costly-row.md) and [N163](../bugs/N163-compiled-patterns.md), at 431e399c6, on five CPUs of a busy machine.

## What broke

Each script fails with the fixes, and passes on 0.6.0 and with `CONTROL=1`. None needs a fault. The causes were read, not proven.

| Bug | What happens | Cause |
| --- | --- | --- |
| N250 | Two lone upserts of the same keys, with a long `WHERE`, leave rows that neither order gives, in 20 of 20 rounds. | The gateway merges them at its epoch, and `PendingTable.merge` sends only the rows that were written. Keys that failed the `WHERE` are never checked. |
| N253 | A view over 800 documents of 2 kB, at about 40 ms each, cannot be created. 0.6.0 builds it in 81 s. | `ViewMeter` gives a whole batch 10 s, and slowing the view does not make the batch small enough. |
| N251 | A long upsert gets `40001` at each try beside writers of its row. | `LoneWrite.start` reserves the table only if `scans` is set. |
| N254 | After a large load, a long or costly upsert gets `54000`. The advice to add `RETURNING` gives another. | `PendingTable.merge` needs all of the transaction's rows. |
| N252 | An upsert whose rows take 0.1 s gets `54000`, but only if cheap rows come first. | `EvaluationSlices` has grown to 32 rows, and `EpochWork.lastTry` tries no smaller run. |

The manual states the limits behind N252 and N253, but a user cannot choose a run's or a batch's size.

## What held

- `hunts/writes-that-change-their-path.py` mixes 14 kinds of short, long and costly writes, alone and in transactions. Five runs on three nodes made 2,797 writes under kills and pauses, and four of them also had cuts. No write was lost, doubled, applied in part or out of order. In the last three runs, upserts were also refused as too costly after some of their rows, and left nothing.
- In those four runs, a view with ten patterns was never blamed for a failure. Once it was still `behind` at the end, and that run did not wait. The two later runs waited, and found it live and equal to its table.
- A pause of 12 s in the middle of a view's costly row did not fail the view.
- A view, a query and a `DELETE` with 1,200 counted patterns gave the right counts.
- A lone `UPDATE` with 25 patterns on a row of 4 MB succeeded. So did such an upsert with `RETURNING`.

## Leads

- `Defaults.of` also computes, within its 1 s, the defaults of columns that a `COPY` gives.
- Upserts with `WHERE` in a transaction, or with `RETURNING`, take the path of N250, probably also in 0.6.0.
- One `INSERT` of 800 such documents suspended a live view for repeated overruns. That was not compared with 0.6.0.
- Not tried: Kafka events with N253's view, the extended protocol's parameters of over 1 MiB, and DDL beside a write that changes its path.
