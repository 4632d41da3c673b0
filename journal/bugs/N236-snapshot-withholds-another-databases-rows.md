# N236: one database's snapshot withholds another's rows

**Found by** the tester of this round's fixes to the decoders.

**How it showed.** Two databases sent flattened events to one topic, with the fields that the manual listed. The second's snapshot made the first's rows unknown.

**Cause.** Those fields name no database, so the fix of [N120](N120-second-snapshot-left-deleted-rows.md) sees one table.

**Still open.** One database sends the same bytes if its rows are replaced while Debezium does not stream. Serving the rows would be a wrong answer there, which is worse than this refusal.
The manual now asks for `name` and `db`, and the error names this cause.

**Test.** `debezium-snapshot-lacks-a-row.case` has two connectors with those fields.
