# Stopping at an event that cannot be read

## Problem

A rejected payment makes every total wrong until somebody looks at `tidemark.rejected_events`. `on_error = 'stop'` has to hold the
partition's offset before such an event. But a lane moves a partition past a slice first and decodes the slice afterwards, so that
other lanes can cut the next ones meanwhile. By the time a rejection is known, later events may have reached the views.

## Options

Only the last was built at first. It now runs only [where a slice has had a rejection](#decoding-once).

| Option | For | Against |
| --- | --- | --- |
| Roll the epoch back, and read again with a limit | No cost while all is well | Every view of the cluster loses its open epochs, and the limit has to survive a change of leader. |
| Decode before the partition moves, and take rows back | One decoding | Every decoder and wrapper needs a way to undo rows, which only this option would ever test. |
| Decode on trial while cutting, with a second decoder | It holds for every format, and uses the existing way to stop | Two decodings, and the first is serial within a partition. |

For [an order of eight fields](protobuf.md#decoding), one run with the option took 308 ns an event as JSON and 368 as Protobuf, against about 170 and 205 without.

## What else had to be decided

- **A replay never stops.** It reads only what the source has passed. The list of rejections names at most 64 runs, so a replay
  that went by the list alone would stop at an old bad event, and could not be resumed.
- **`reject` must name the event of the stop,** which the failure carries. A slip of the finger then rejects no good event.
- **That `RESUME` makes no trial fetch.** With a bad event at the head of two partitions, each trial would fail for the other's.
- **A plain `RESUME` tries only the partition of the stop.** It first tried all. A bad event at the head of another one then refused it,
  and could not be rejected either, so the only way on was to reject an event that had become readable.
- **A named event is rejected even if it could be read by then,** since its producer may have sent it again.
- **The position comes right up to the event first.** It used to stay before a transaction's marker. The trial of a plain `RESUME` reads
  one offset, so it passed, and the source stopped again.
- **A failure counts only if the source is still as its epoch knew it.** Open epochs go on reporting a stop, and undid a quick `RESUME`.
- **Views can be built while the source waits.** Otherwise a widening that needs history could never remove the cause.

## Decoding once

Stopping [became the default](bugs/N17-bad-value-drops-the-sale.md), so the trial of every record had to go.

| Option | Verdict |
| --- | --- |
| **Decode a slice before its partition moves, and throw the whole slice away if it has a rejection** | Chosen. No decoder undoes anything: the poll's batch is cut short before that slice, and the decoder is dropped. The slice is then cut once more with the old trial, which stops at the exact offset. |
| Decode side by side as before, and have each lane wait for the earlier slices' verdicts before it hands rows on | Not built. It keeps one partition parallel, but a poll mixes the slices of several partitions, so rows would have to go from its middle, and fetched batches would have to be kept or fetched again. |
| Hand each slice on by itself | Not built. Producers' small batches would give the operators small batches too. |

The price is that one partition is decoded by one core at a time. What follows the decoding still runs on all lanes.
