# F3: events that are read before their rename is known have the default

**Found by** a review of the conditions in the guarantees.

**How it showed.** A registry that hid the subject passed for one without renames.

**Cause.** Any refusal counted as a missing subject.

**Fix.** A 401 or a 403 now [makes records wait](R6-registry-pause-hides-a-rename.md), and fails `ADD COLUMN` on an upsert source.

**Once the rename is known.** Each epoch notes which views have counted which type of event without which column. The leader reads those schemas every second, as a reader would.
When a field fills such a column, it marks [just those views](R91-rename-marks-right-views.md). That also covers a subject that was hidden and then shows. A stop of the source would have repaired no total.

The first version noted only columns that no version had. A tester showed that it missed an alias which came a version after the rename, and all that 0.4.0 had read.
Every column without a field is now noted. A view of an earlier release is taken to have counted every version that the registry had at the upgrade.

The next tester found that `aliases` marked no such view if it was set before the registry first answered, if the topic had no subject, or if the version had been deleted.
Earlier releases' reads are now worked out without the option, and an unknown schema is taken to have any field that the option names. `FilledColumnsTest` has all three.

**A changed alias.** That tester also corrected `cents = price` to `cents = amount`, and the view mixed both fields, unmarked. Only columns without a field were noted.
A note now also names the field that filled a column under another name. A view is marked if another field fills it today, or if the option that chose the field is gone.
To mark at each `ALTER SOURCE` would be simpler. But that would hit the views that never read such an event, and an alias that goes because the registry now has the rename.

**Cost.** A request a second from the leader while a view has counted events of either kind, and two from each reader while events without the column come. After a pause they wait for the answer, at most half a second.

**What cannot be seen.** Until then, these give the same input. They stay a known issue.

| The input | One situation | The other |
| --- | --- | --- |
| 404 for the subject | The producers name their subjects in another way, and nothing was renamed. | A proxy hides it. |
| An event with `amount`, and a column `cents` that no version has | `cents` is going to be added, so NULL is right. | `amount` is going to be renamed. |

**Upsert sources.** They noted no fields, and only stopped at a record that showed a rename. A changed alias left their rows unmarked. They now take the same notes for all columns, with the source itself as the owner, and the column is marked in the source.
Rows in Debezium's envelope had gone by the envelope's name, and so would have had no notes.

A row from before `ADD COLUMN` has no note for that column. So a later alias marks it only once another record of its type has been read (`sources/alias-of-an-added-column-marks-no-older-upserts.case`).
We weighed a mark at each new alias of an added column, and did not build it: it would also hit a column for a field that no stored row had. An exact mark needs a note of every type that a source has read, which we had no time for.

**Test.** `AvroDecoderTest`. `event-counted-before-its-rename-is-marked.case`, `changed-alias-marks-the-views-that-used-it.case`, `changed-alias-marks-upserts.case` and `late-rename-marks-just-the-views-that-missed-it.case` were seen to fail first. The upgrade was tried on a real cluster of 0.4.0.

**Undone for old upsert sources.** A tester of that fix found that the upgrade marked every right Avro upsert source with `aliases`, since the notes take earlier releases to have had no such option.
So rows that those releases stored get no notes, as before, and a later alias does not mark them.
