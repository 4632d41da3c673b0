# R12: a widened column kept the defaults of values that were too large

**Found by** a tester of changing schemas.

**How it showed.** A view had 5 after the widening, and a new view of the same query 5,000,000,005.

**Cause.** A backfill gives an added column its default where an earlier event's value does not fit. Nothing noted that, so the widening kept the view's state.

**Fix.** The reader notes it, and the epoch commits the note with the source's `LogHoles`. A widening then names its `RecountedColumns`. No operator that reads one is kept, and the build's replays read them in the wide type.

| Option | Verdict |
| --- | --- |
| Fail the backfill at such a value | The manual offers the default there. |
| Always count again for an added column | A column that was added in time could not be widened once its history was gone. |
| Count again only after such a value | Chosen. The note is one bit for the source, so it holds for all its added columns. |

**Missed at first.** One lane can see a replay level while another still decodes its last events, so the note was lost. The first script showed that, and `WorkerSourcesTest` now does. A tester of these fixes showed that the recount left spaces uncut, and changed closed rows. A widening that might do the second is now refused.

**Cost.** Earlier releases noted nothing, so widening a column that they added needs the history of the views that read it.

A view that 0.4.0 has already widened is [marked](K52-misread-state-is-unmarked.md).

**Test.** `widened-columns-keep-their-meaning.case`.
