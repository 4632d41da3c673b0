# F3: events that are read before their rename is known have the default

**Found by** a review of the conditions in the guarantees.

**How it showed.** A registry that hid the subject passed for one without renames.

**Cause.** Any refusal counted as a missing subject.

**Fix.** A 401 or a 403 now [makes records wait](bug-R6-registry-pause-hides-a-rename.md), and fails `ADD COLUMN` on an upsert source.

**What cannot be seen.** These stay a known issue.

| The input | One situation | The other |
| --- | --- | --- |
| 404 for the subject | The producers name their subjects in another way, and nothing was renamed. | A proxy hides it. |
| An event with `amount`, and a column `cents` that no version has | `cents` is going to be added, so NULL is right. | `amount` is going to be renamed. |

An upsert source stops once a record shows the rename. One that only appends does not: the stop would repair no total, and would hit each source whose column came before the first event.

**Test.** `AvroDecoderTest`.
