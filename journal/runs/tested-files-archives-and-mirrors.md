# Tested: the fixes for Parquet files, archives and mirrors

The tester of history, a model, spent half an hour on the changes since 0.6.0, on three CPUs. Most probes ran on one node. None killed or paused a node under load. Causes were read, not proven.

## What ran

The scripts are in [hunts](../../testing/known-bugs/hunts/), and print what they see: `files-and-their-advice.py`, `files-after-an-upgrade.py`, `files-of-real-writers.py`, `history-restored-from-a-release.py`, `mirrors-and-archives-advice.py` and `archives-and-registries.py`.

## What broke

Each showed in a probe and in its own script, and that passes with `CONTROL=1`.

| Bug | What | Cause |
| --- | --- | --- |
| N210 | The advice for a compaction takes all closed windows from a view. | The skipped files' watermark stays, so the output is late. |
| N214 | A compaction of 60 files into 10 counts all rows twice. | Compactions:142 drops the inputs without a witness, and then wants each row found. |
| N211 | A rewrite in files of equal size counts twice, if one look finds both. | Compactions:75 compares only with smaller new files. |
| N213 | Skipping the one input that the error names lets the output in: 500 rows of 300. | Skipped files are no candidates. |
| N216 | A refused output is read after a restart, if its inputs have expired. | The verdict is only in the leader's memory. |
| N218 | An output that 0.6.0 has listed counts twice, also in new views. | Only new files are judged. |
| N212 | A new order is refused as a compaction. | RowPrints hashes only the declared columns. |
| N215 | The advice to widen an added column fails with the same error. | N37's fix forces a backfill, which the refused file bars. |
| N217 | A schema with its keys in another order bars backfills. | KeptSchemas.areAlike ignores only white space. |

## What held

- The advice for values that do not fit, but for N215, and for copies, touched files and an emptied folder.
- Files that were put back, `history = 'available'`, `finished`, and widened text.
- S3 keys with `+`, `%`, `&` and umlauts, in a source and both ways of `COPY`.
- Views that 0.6.0 built without a file were marked, also after a replacement there. Replacing them gave the right rows.
- Mirrors that were quiet, expired, overtaken or had other times, with and without an archive, and the way back. Vouching for a mirror skipped no lost event.
- Files of pyarrow, polars and DuckDB gave DuckDB's totals, in a view and after a load and an export. A compaction by another of them was refused.
- A backup of 0.6.0 went on at a mirror, or from the archive where the topic was trimmed, and waited for a `_temporary/` of folders.
- Live views took a new schema while the archive's store was away.

## Leads

- A resting upsert source that retention has overtaken takes a view after `PAUSE` and `RESUME WITH (history = 'available')`, and serves a deleted key. The manual says that it takes none until it is created again.
- An archived source without views stopped in one of two runs when retention overtook it during a pause. Its error called an archive's file missing that had never existed.
- Files that have expired stay in a source's list, so the advice at 200,000 files to merge them may not help.
- Not tried: clocks (N4), threads (N60), lost replies (N92), long lists (N59), compacted topics (N36, N38), and the restores of N98 and R117.
