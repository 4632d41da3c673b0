# V35: a view lost its totals by moving to a source that rejects more

**Found by.** A tester of the clients and connectors.

**How it showed.** Revenue fell from 1000 to 100 with no error. The second source of the topic had one more column, whose type nine old
events did not fit. The same text was enough if the first source was from 0.2.0, since only new sources reject unknown envelopes.

**Cause.** A move compared the offsets of the two sources, but not what they had rejected.

**Fix.** The replacement fails with `55000` if the new source has rejected more events than the old one, in all that the view has counted or
in any span of its own rejections. It may accept more. The same tester then emptied a view by moving it to a new Debezium source, which compaction
had left without the large values. A move now also fails if more rows have unknown values than before.

**Test.** `FurtherRejectionsTest`, `replace-onto-stricter-source.case`, `replace-onto-upserts-that-know-less.case`.

**Tried in vain.** At first sources of different kinds were not compared, and a tester of the fixes lost totals that way. Another hid
the loss of values behind a view below that had more unknown rows. Now only the readers of the two sources count.

**What is left.** A move to an upsert source is also refused for a rejected record that a later one has overwritten. The coordinators
know only offsets, not keys. The check stays, since the key would otherwise be missing in silence. Among over 64 scattered rejections, only their numbers are compared. A source that rejects some events there and accepts
as many others passes. To ask for equal lists would refuse a sound move whenever the sources are not exactly level.
