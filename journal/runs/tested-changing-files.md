# Folders that change, exports and dumps

A model that had not written them tested [files that change](../parquet-files.md), [whole copies](../whole-copies.md) and the faster decoding, on three real nodes. pyarrow 25 and DuckDB 1.5 wrote the files.

## What broke

| Steps | Outcome | Now |
| --- | --- | --- |
| A job writes a file without rows, and later fills it. | Live and new views lacked its rows, without an error. | Other contents under a listed name are a new file. |
| A name is used again, or a file is written again with more rows. | Live views lacked the rows, and the source showed nothing. | They count if the ranges prove them new. Otherwise the file is refused, also under `expired_files`, which would let a growing file count twice. |
| A file is renamed, and a new one takes its name. | A view that was made at once lacked the new one until the next look. | The same rule mends it. |
| Under `expired_files`, a file has the contents of one that expired earlier. | It passed for a move. | It is refused as a copy. |
| A large file is copied, and the original deleted. | The error's advice was to delete the only copy. | It says to skip the old name. |
| A view calls two overloads of a name, as the built-in `round` and a user's, or a better overload comes later. | `SHOW CREATE` and the dump chose a schema by the name alone. A copy gave 13 for 1009. | Binding notes each call's function, and casts its arguments if there are overloads. |
| A view has a user's function in `FROM`, or tables of one name from two schemas. | The shown text did not load. | It does. |
| One string is compared with a text and with a time. | The copy has other rows. | The shown text now makes the copy fail instead (R170). A right copy takes a rewrite of `BETWEEN`, not of a constant. |

Taking all changed contents for an error was the other option. It would have refused a placeholder and a rotation, whose footers show that nothing repeats.

## What stays

- A file with the contents of one that has gone is a move, unless that one had expired at an earlier look or `distinct_files` names the new one. Under its old name, it is taken to be put back. Nothing tells these from a day with equal rows.
- A move to a name in `distinct_files` counts again. The manual now says so.
- PostgreSQL refuses a dumped function whose whole body is a string and whose result is no text, and a view with an unqualified `'t'::regclass`.

## What held

- Compaction before and after the deletes, on a paused source, under a plain view, and around `ADD COLUMN`, `ACCEPT STATE` and replacements that keep state.
- 16 folders got random additions, moves, rotations, compactions and replacements for a minute, with the fixes, while the nodes were killed in turn, four times. 13 views were exact, two sources showed an error, and one view was marked. A copy that was restored from the middle of the run ended with the same counts.
- Exports that lacked a part or the count, had a cut part, failed, or lost their gateway. Loads and sources refused them, and a second export was read.
- 960,000 rows of odd and invalid text in 160 files, over both page versions, four encodings, dictionaries that overflow, and pages of 500 bytes or a whole column. 3,240 were rejected, as they had to be. No sound file of extreme numbers was called damaged.
- A backfill of 27,414 archived records with scattered times, null keys and rejected values.
- The other rows of 165 views made in Tokyo's zone, copied in Honolulu's to PostgreSQL and to Tidemark.

## Not tried

S3 beyond the existing tests, files of Spark itself, pages over a megabyte, sinks, serving nodes, and a full disk. The kills did not single out the leader.

## A second reading of the fixes

Another model read the fixes above, and tried them on three real nodes.

| Steps | Outcome | Now |
| --- | --- | --- |
| A string is compared with a time and with another string, as in `'2026-01-01' BETWEEN '2026-01-01' AND at`, or with `IN`. | R170's first guard was a cast. The copy took the other string for a time too, loaded, and gave false for true. | The shown text calls a function that does not exist, and whose name says why. |
| `skip_files` is set, and a view that is not yet marked is replaced by the same query at once. | The replacement did nothing in one of six tries, since only the next look marks the view. `RewrittenFilesTest` failed once for it. | Open, as R171. The test waits for the mark and asserts it. `ALTER SOURCE` would have to wait for that look. |
| A file that `distinct_files` names is written again, with another compression or more rows. | Live views count its rows twice, without an error. Before the fix they ignored the new contents. | It is what the option says, and the manual now names the case. |

The fix's own change to `RewrittenFilesTest` is stricter: a look that had to succeed must now be refused, and the earlier assertions stay.

These held:

- 84 views of times and calls, made in Tokyo's zone and copied in Honolulu's after 13 overloads had been added. Two more had to fail for R170, and did. Seven defaults were shown rightly.
- The same rows under the same name, with another type, no statistics or one more column, were refused. So was a file that grew after it was emptied, or after it had expired.
- Swapped names, two rotations under `expired_files`, and a large file that got other rows and then its first ones back. Live views counted each row once.
- A listed file that changed on a paused source, before it was read. The source stopped after `RESUME`, and named it.

Not tried: these copies in PostgreSQL, R170's guard in the dump of a quoted function body, and faults while files change. The casts against overloads have a branch for `char(n)`, which no function can take.
