# R91: a rename marked views that were right

**Found by** a tester of the fix of [F3](F3-rename-that-comes-late.md), which caused it.

**How it showed.** A view that was built after `aliases` had been set gave `55000` once the producer registered that rename.

**Cause.** The source's note that it had read events without the column lasted for good, and said neither which events nor which views. The leader only counted the field's former names.

**Fix.** One rule: state is marked if it has counted a type of event without a column that a field of that type fills today. Readers report the schema, the type and the column for each epoch, apart for the live cursor and each replay.
`UnfilledReads` keeps that by the version of a view that owns the state, so it follows a replacement that keeps the state, and goes with the last view that has it. A mark strikes its note off, so an accepted view is not marked twice.

| Option | Verdict |
| --- | --- |
| Leave out the names that `aliases` has | The views from before the option would stay wrong. |
| Note the events' field names | Protobuf can use a name again for another field, and each commit would hold all names. |
| List the views in each note | Each commit would grow with their number. A note has the newest, and the exceptions below it. |

**What stays.** The rule does not look at values. A view is marked even if the missed value was a zero in a sum, or its filter left the event out.
So `avro-renames.case` and `protobuf-renames.case` now teach the reader the old schema by a rejected event, and their views must never be marked.

Earlier releases noted nothing, so their views are also marked for schemas that they never read, and for deleted or unknown ones. To spare those would leave wrong views unmarked. That stays a known issue.

A tester of [R34's fix](R34-stored-plans-differ-from-their-text.md) found another needless stop. The upgrade corrects a plain view's overload, whose result may have another type, and a view above it then no longer binds.
No fix was tried. Leaving such a view uncorrected would keep a wrong answer in place of an error. `corrected-overload-breaks-the-view-above.py` is the expected failure.

[The fix of R95](R95-using-column-is-not-grouped.md) marks a right view that repeats a subquery in only some grouping sets. `subquery-in-some-grouping-sets-is-marked.py` shows that.

**Test.** `late-rename-marks-just-the-views-that-missed-it.case`.
