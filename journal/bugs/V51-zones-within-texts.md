# V51 and V52: zones that rows name, after new rules

**Found by** the author of [the shipped zone rules](../shipped-zone-rules.md).

**How it showed.** After the upgrade from 0.3.0, a view kept the old time of `'2027-01-05 12:00 America/Vancouver'` until such a row came or went (V51). A view with zones from a column failed even if all were Berlin (V52).

**Cause.** The definition cannot say which zones the rows name, and nothing looked at the rows.

| Option | Why, or why not |
| --- | --- |
| Mark by the definition | Fails every old view that casts a text to a time. Kept only for input that is stored nowhere. |
| Search the stored bytes for the changed zones' names | Misses `local || zone`, and marks views that read another column. |
| Compare the view with its query | `HAVING` or a ranking hides wrong state. |
| **Compute the operator's input again** | Chosen. |

**Fix.** `DoubtedInputs` suspects each such edge and join condition. Before the first epoch changes a shard, `InputReplay` runs them over what the shard stores, which includes a join's rows and so the events in those. The view is marked
if that meets a changed zone, or cannot read all of the input. The watch on later rows is gone: it could now only fail views that are right.

**A wrong guess.** I first meant to look as each operator takes its turn, as the check of long groups did. By then an upsert source may have deleted the telling row.

**Test.** `StoredZoneNamesTest`, with a new stored cluster of 0.3.0 that has both cases for eight kinds of input. Both of its tests were run against the build before the fix, and failed at their first read.

**Cost.** An old view that casts the texts of events is marked, although nearly all are right, and even if 0.4.0 has served it. It needs one `ACCEPT STATE`. The first epoch takes longer.

**Full joins** were not read again at first. A second pass now gives their unmatched right rows, which also serves the check of sums. Three cases of `OldTotalsTest` cover it, and the reproduction has a filter on `now()` instead.

**What is left.** V52, for input that cannot be read again. Two histories of events, one with Vancouver's name and one with its old offset, leave the same groups, and Kafka may have neither any more.

`PathsTest` required that the decoder leave such texts to the views, for the watch on later rows that this fix removed. It now checks the instant that they give.
