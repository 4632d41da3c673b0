# Avro, Protobuf, Connect's JSON and Debezium, tested

The tester of decoders, a model, tried the fixes of N120, N122 to N124, N150 to N152 and N154 on three CPUs of a busy machine, with one broker and a stand-in for the registry.
The probes are in [hunts/decoders](../../testing/known-bugs/hunts/decoders), and the finds' scripts are listed in [open.txt](../../testing/known-bugs/open.txt).

## Finds

Each showed at least twice, in a probe or in its script, which passes with `CONTROL=1`. The causes were read from the code. The events of N234 to N237 were written by hand.

| Bug | What happens | It takes | Cause |
| --- | --- | --- | --- |
| N231 | In Connect's JSON, an inner rename gives NULL in an upsert source or an array. | Plain use | These count as whole reads (`SourceFormat:246`), which `ReadFields.findLacked` ignores. |
| N230 | A stop names only the first use of a type. After its advice, the second is NULL. | Plain use | `ReadFields:111` compares a pair of types once, whatever its path. |
| N232 | A rename in one record of a union gives NULL, even with an alias. | Plain use | `AvroContents.fields` merges the branches. |
| N238 | A rename in a referenced schema gives NULL. | A registry that fails or trails for 3 s | `SubjectWatch:57` takes the new schema for the old one, since their own texts are equal. |
| N234 | Deleted rows are served after the advised snapshot. | A restore under another name | `ChangePositions:104` has the database in the table's hash. |
| N233 | A name goes unseen when its value changes shape, or its symbol moves. | A rarer change of schema | `ReadFields` compares only like shapes, and symbols by position. |
| N237 | A moved row is lost. | A deferrable key, and an unknown row | `SharedKeys:32` counts no row that is in doubt. |
| N235 | A view fails, and no snapshot or tombstone mends it. | A missed delete, then an insert and a delete in one transaction | `RepeatedChanges:168` takes each later tombstone for that delete's. It came with N124's fix. |
| N236 | One database's snapshot withholds all of another's rows. | Flattened events of both in one topic | The manual's fields give both one table's hash. It came with N120's fix. |

## What held

| Probe | Result |
| --- | --- |
| `snapshots.py` | A real Debezium in four forms, across the upgrade from 0.6.0, with second, blocking and incremental snapshots, load and a kill. Deleted rows were withheld, and shifted keys mended as advised. Only an emptied table was wrong, which is N120. |
| `faults.py` | Three nodes were killed around a second snapshot of 60,000 rows and an inner rename. All 120 deleted keys were withheld. The advised tombstones, `start_at` and `missing_fields` gave exact sums. |
| `inner-names.py` | Subscripts, paths, text, arrays, maps, `oneof`, later views and odd names stop, and their advice runs as written. A rejected event bars no backfill. |
| `first-aliases.py` | Ten of twelve sources are marked. The other two have subjects that answer 403, which is N154's stated cost. |
| `changes.py` | Bare intervals, arrays of them and decimals are right, also in backfills and after the upgrade. |

## Smaller things

- A bare interval is still read as seconds if `__deleted` is Debezium's only sign, or the row is wrapped with `"schema": null`.
- A deferrable key also loses its row if the source never had the old one, as without a first snapshot.
- A nested record that becomes a map with the same keys stops the source needlessly.

## Leads

- Not tried: N153, N155, a real registry, real MySQL or MongoDB, and moves of partitions other than by kills.
- N238 should hold for Protobuf's imports too.
- A renamed symbol in a key's schema is not compared, and would make a second key.
- A changed `topic.prefix` with a routed topic should act as N234 does.
