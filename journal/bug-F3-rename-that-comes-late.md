# F3: events that are read before their rename is known have the default

**Found by** a review of the conditions in the guarantees.

**How it showed.** A registry that hid the subject passed for one without renames.

**Cause.** Any refusal counted as a missing subject.

**Fix.** A 401 or a 403 now [makes records wait](bug-R6-registry-pause-hides-a-rename.md), and fails `ADD COLUMN` on an upsert source.

**Once the rename is known.** A reader notes each wanted column that only a rename could fill, and the epoch commits the note. For such a source the leader asks the registry every second.
When the column's field gains a former name, it marks the operators that read the column. That also covers a subject that was hidden and then shows. A stop of the source would have repaired no total.

**Cost.** Three requests a second for each source that has ever had such a column. A view that is built in the second before the mark gets it too.

**What cannot be seen.** Until then, these give the same input. They stay a known issue.

| The input | One situation | The other |
| --- | --- | --- |
| 404 for the subject | The producers name their subjects in another way, and nothing was renamed. | A proxy hides it. |
| An event with `amount`, and a column `cents` that no version has | `cents` is going to be added, so NULL is right. | `amount` is going to be renamed. |

An upsert source stops once a record shows the rename, and its rows are not marked.

**Test.** `AvroDecoderTest`, and `event-counted-before-its-rename-is-marked.case`, which was seen to fail first.

A tester of the mark found that it is missed if one version renames the field and only the next adds the alias: `LateRenames.openColumns` takes a column that any version has for filled. That is open, and so is [R91](bug-R91-rename-marks-right-views.md).
