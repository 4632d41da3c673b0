# When a view may move to another source

A replacement can make a view read another source. If that source knows less, totals fall or deleted rows come back, with no error.

**Today** the new source must have read all that the view has counted, from the log with the same topic id, with no hole in it and none
of it rejected (`Coverage`, `Handovers`). Anything else needs `history = 'discard'`.

## Options

| Option | Result |
| --- | --- |
| Compare the two sources' keys in the shards, as 0.3.0 did ([K36](bugs/K36-move-revives-deleted-keys.md), [K39](bugs/K39-move-loses-keys-after-retention.md)) | Five reproductions got past it: an idle source, a source of 0.2.0, a reordered key, a key in another spelling, and a move from events to upserts. It held up an epoch for up to 4 million keys, and needed a field in every plan and result. |
| Close those five, and keep the comparison | Not built. Three came from deciding when the comparison could be skipped, so it would have had to run always, and it cannot compare events with keys. |
| Refuse a source that has a hole | Chosen. All five get `55000`, and two classes of 236 lines are gone. |

The price is that no view moves between upsert sources once compaction has removed a record, although most such moves would lose nothing.

## Wrong guesses

- A topic was known by its name and the text of `brokers`, so `localhost` for `127.0.0.1` hid that it had been created again. Only the id counts now.
  Exchanging a topic for an unrelated one is therefore a move too.
- The same id and offsets were taken for the same events. A truncated log keeps its id and grows back, and a move lost 20 of 25 counted events that way.
  Each move now makes one fetch at the old source's offsets and leader epochs (`TruncationChecks`), since a paused source has not noticed.
- A topic under `compact` was taken to have every key, wherever it starts. The cleaner keeps a log's first offset, so a later start is the work
  of retention or of `DeleteRecords`. A first view had 40 of 100 keys that way.
- The check for unknown values seemed to follow from the rule. It does not: a source that got a column by `ADD COLUMN` has read every
  record, and still lacks that column's earlier values. The check stays, but no longer compares counts, since equal counts can be of different rows.
