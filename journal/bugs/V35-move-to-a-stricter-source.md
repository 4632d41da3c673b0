# V35: a view lost its totals by moving to a source that rejects more

**Found by.** A tester of the clients and connectors.

**How it showed.** Revenue fell from 1000 to 100 with no error. The second source of the topic had one more column, whose type nine old
events did not fit. The same text was enough if the first source was from 0.2.0, since only new sources reject unknown envelopes.

**Cause.** A move compared the offsets of the two sources, but not what they had rejected.

**Fix.** The replacement fails with `55000` if the new source has rejected more events than the old one, in all that the view has counted or
in any span of its own rejections. It may accept more. The same tester then emptied a view by moving it to a new Debezium source, which compaction
had left without the large values. A move now also fails if more rows have unknown values than before.

Among over 64 scattered rejections, the lists have only counts and checksums. Comparing counts let a source pass that rejected one event there
and accepted another, and a sum fell from 5898 to 899. Now the switch needs proof. Each span of the new source must lie in a run that
the old one rejected whole, or in a range where both checksums agree. Checksums agree only between sources that are exactly level, which two
readers of a busy topic never are. So if proof is missing, `Handover` gives each the other's offsets as an end, and compares again when they meet.

**Test.** `FurtherRejectionsTest`, `WholeVersionsTest`, `replace-onto-stricter-source.case`, `replace-onto-upserts-that-know-less.case`.

**Tried in vain.** At first sources of different kinds were not compared, and a tester of the fixes lost totals that way. Another hid
the loss of values behind a view below that had more unknown rows. Now only the readers of the two sources count. Asking for proof without
levelling the sources refused a sound move under load.

**Cost.** A checksum cannot show that one set lies within another. So a move is refused if the new source accepts some of a joined span's
rejections but not all, or rejects any event where an earlier release kept only a number. It is also refused if the sources do not meet within 5 s.
A tester of this fix showed that compaction of some rejected records is enough, and that the levelling had [a bug of its own](K38-levelling-met-a-new-goal.md).
Plans have a new field, `Feed.ends`.

**What is left.** A move to an upsert source is also refused for a rejected record that a later one has overwritten. The coordinators
know only offsets, not keys, and a rejected record of a key without a row leaves no trace in the tables. The check stays, since the key would
otherwise be missing in silence. To lift it, a source would have to store such keys until their next record. The
[comparison of rows](K39-move-loses-keys-after-retention.md) cannot take the check's place. A record whose key the new source cannot read leaves the key's
earlier row whole, and rows do not store their offsets.

**Since then,** [one rule for moves](../moves-between-sources.md) has replaced the comparison of keys.
