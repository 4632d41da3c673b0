# N154: the advice at a missing field did not go on

**Found by** the tester of sources, a model, who tried this round's fixes.

**How it showed.** The error named the wrong field, a further column did not end the stop, and the advised alias marked an upsert source that was right.

**Cause.** The text took the last field without a column, and offered `missing_fields` only as the other choice. Any change of an alias marked stored rows.

**Fix.** The error lists all such fields, and gives the option for both choices. A column's first alias is left to the review of schemas, which marks the source only if it has read an event that the alias fills. Added columns and sources from before 0.6.0 are marked as before. The option takes a name with a comma in double quotes.

**Rejected.** Going on once the schema fills some added column. Any unrelated `ADD COLUMN` would then end the guard.

**Test.** `field-that-has-gone-from-upserts.case`, which runs the advice. `changed-alias-marks-upserts.case` still gets its marks.

**Cost.** The mark of a first alias comes a second or two after the statement, and needs the registry, as it does for views.
