# Following no field across messages

A Protobuf field keeps its number when it is renamed, so a source fills a column from an old event by following that number. Across a rename of its message, that took a guess at which message had become which.
[Three rounds](bugs/R96-message-loses-its-heir.md) refined the guess, and each left histories in which old events had NULL with no error (R96). A rule for the four known ones was undone, since it stopped six harmless histories.
But a rename can give the very same schemas as those, so no rule can pass the one and stop the other.

**Chosen.** A number is followed only through consecutive versions of one full name (`MessageLine`). A name from any other line never fills a column, and can only stop the source until `aliases` says what it is.
The stop needs a record that lacks the column, and one of these:

| The record has a field | And another line | Why |
| --- | --- | --- |
| Without a column | Has the column's name | It may be the same field, whatever its number and type. |
| With or without one | Renames a field of that name to the column, in any number of steps | A user who adds `cents` beside `amount` has no field without a column. Release 0.5.0 filled both, so a backfill would have differed in silence. |
| With or without one | Began later and outlived this one, or the reverse, and has the column at that number | The message and its field may have been renamed at once. Messages that leave and return are exempt, since producers that share a subject take turns so. |

Two things rule a doubt out, so that adding a field needs no option. A name that stands beside the field in a version of its own line is another field's. And a record that holds the name in one of its own parts is an envelope.

The first row alone was the plan. The second and third came from the old cases, two of which would have turned from a stop or a right sum into NULL. Without the exception for parts, an envelope stopped the source where it had been rejected.

**Backfills** ask the same question of the events that their source has accepted, which they had skipped. A view that has counted such a record is marked, also if 0.5.0 filled the column by its guess, unless `aliases` confirms that.

**A missing subject** makes a record wait if it lacks a column and has a field without one, as a forbidden subject does. Sources of earlier releases now wait for both too. A stop was not chosen, since a registry's replica may only be behind.
Nor does a subject that vanishes mark views: a registry's bad minute would fail their reads until somebody accepts them.

**An upsert source** is marked in the statement that changes a column's aliases. Its notes had missed the rows from before `ADD COLUMN` and from earlier releases (F3). Giving a column its own name changes no reading, and marks nothing. Nor is a source marked that has never read.
We first exempted every source without a view, but such a source keeps its rows, which the new case showed.

**Cost.** A source whose message was renamed before one of its fields stops once. So does one that reads several types of message into the columns of all, if a type has a field without a column.
Of the six harmless histories, five stop a source that has columns for both names.

**Tests.** `MessageVersionsTest`, `protobuf-message-renamed-beside-its-old-name.case`, `alias-of-an-added-column-marks-older-upserts.case` and `AvroDecoderTest.withoutItsSubjectARecordWaitsIfARenameCouldFillAColumn`.
