# Kafka sources, stops and skew, tested

The tester of sources, a model, tested 6c5ecd6ed on four CPUs of a busy machine, with one Kafka broker and a stand-in for the registry.
The probes are in [hunts/sources](../../testing/known-bugs/hunts/sources), and the finds' scripts are listed in [open.txt](../../testing/known-bugs/open.txt).

## Finds

Each script failed in both of two runs, and passed with `CONTROL=1`. The controls show the causes of N156 and N157, and the others were read from the code.

| Bug | What happens | It takes | Cause |
| --- | --- | --- | --- |
| N156 | A source that is made again from `SHOW CREATE` reads earlier events in the later unit or encoding. The copy of 0.6.0 rejected them. | Plain use | `WrittenOptions:29`, which is N11's fix, leaves the lists of former values out. |
| N152 | A view of a column whose field was renamed while no view read it has a short sum. A first view is refused. | Plain use | `reasonToStopReplay` ignores lost fields. The manual says that a backfill does not stop, but not that it gives NULL. |
| N151 | In Kafka Connect's JSON, a source's only column besides its key becomes NULL at a rename. | Plain use | `ConnectFields:91` passes a schema that fills no column. |
| N150 | A renamed field is NULL for good if the subject cannot be listed, or lacks the new version, when its first event comes. | A registry that fails or trails for 3 s | `SubjectWatch:29` finds no earlier versions of a schema that is not listed, and `SchemaLookups:275` does not wait. |
| N155 | The second lost delete of one key goes unseen. | A rare fault, twice | `GapReviews:243` still has the key's print after its delete was sent again. |
| N157 | An unchanged dbt project fails after the upgrade, and advises `--full-refresh`. | The upgrade | `OldDefaults` writes two options that the model lacks. An adapter that removed them would turn stops on unasked. |
| N153 | Healthy files fail `max_staleness = '2s'` in subscriptions and in later queries of a transaction. | Plain use | `Subscribing:163` and `Planning:221` do not wait for a look there. It came with N32's fix. Subscriptions failed in only one of the script's runs, and in a probe. |
| N154 | The advice at a field that has gone names the wrong field, does not end the stop, or marks a right source. | Plain use | `ConnectFields:97` takes the last spare field. An alias marks an upsert source whatever it has read. |

## What held

| Probe | Result |
| --- | --- |
| 18 scripts of N10, N11, N17 to N20, N22, N23, N32, N39 and N67 | 17 hold. N23's fails only at its reused Protobuf number, which need not be caught. |
| `stops-under-faults.py 70 1` | 692 reads are exact, through 49 stops beside kills and freezes. Backfills agree. |
| `joins-under-faults.py 150 1` | None of 9,233 answers is over 2 s apart, through pauses, stops, kills and freezes. |
| `stops-and-skew.py` | Indexes, plain views, `COPY`, cursors, `CREATE TABLE AS` and later pins are refused where queries are. Sinks send all before a stop. Events behind a stop close no window. First views and replacements return. |
| `upgraded-sources.py` | Sources of 0.6.0 keep their rules, stops and pauses, also in a restored copy. A stored error names a renamed source rightly. |
| `freshness-of-files-and-idleness.py` | A freeze of three nodes makes no partition idle, and a resting cluster still does. Plain queries of files pass a limit of 1 s with all rows. |

## Smaller things

- With its folder moved away or a file refused, a source of files is `running`, and refusals say that it "has a backlog".
- The advised `missing_fields` gets `22023` for a column with a comma in its name.
- A pin that 0.6.0 served during a stop or a pause gives `55000` after the upgrade.
- A replacement that adds a source which is both stopped and paused succeeds, and the view is then refused.
- A renamed field is NULL if its Avro record gets another name or namespace at once, or the earlier version is deleted for good. The manual's rule leaves both out.
- Upgraded sources have `missing_fields = '*'`, so N23 stays for them.

## Leads

- The sources of a blocked view show as `stopped`, but `SourceRefusals` goes by `stoppedSources`. Their other views may be served without limit.
- The first comparison of keys after the upgrade takes stock of an old acceptance, and so may accept deletes that N22 lost in 0.6.0.
- `RESUME` makes no trial while the brokers are away, which may lift a stop's refusal.
- Not tried: stops in Avro and Protobuf under faults, several brokers, cut links, serving nodes, and a stop beside an archive.
