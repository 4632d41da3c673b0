# B30: a source that was created again inherited its namesake's rejections

**Found by** a tester of the fixes to the decoders.

**How it showed.** Under release 0.1.0, a source with `q integer` rejected 3000000000, and was dropped and created again with
`q bigint`. After the upgrade, every backfill of it failed with `55000`, although it had accepted all events.

**Cause.** That release kept a dropped source's rejected events, under nothing but its name. The [fix for V23](V23-upgrade-counts-rejected-events.md) put
them on the list of whichever source had the name.

**Fix.** Most reasons name a column and its type, and a source never loses a column or changes one. So an event that failed in a
column or a type which the source lacks is left off its list. If the source has rejected that event too, it has a row of its own.
A `numeric field overflow` names no precision, so it is left off if the stored event shows a number that fits the column.
Nor does a source change its format or its kind of key. So a reason is also left off if only an upsert source, one with a `key_column`, or one of
the other format gives it.

**Not fixed.** Other reasons, such as an unknown Avro schema or a malformed event of another topic, fit both sources. Those backfills are
still refused, since to let them pass could count a corrected event twice. The error now names this possibility, and
`history = 'available'` for a new view and `'discard'` for a replacement get past it.

**Test.** `StoredRejectionsTest`. The error's new words were checked only by hand, in an upgrade from 0.1.0.
`testing/known-bugs/upgrade/recreated-source-refuses-backfills.py` shows what is left.

**Tried in vain.** Nothing else tells the two apart. A row of 0.1.0 has no source id, epoch or time, that release counted no
rejections, and both sources have read the same offsets. A source that rejected an event for a schema which was registered later
leaves the very same row as a namesake that had the wrong registry.

**Cost.** The wording of four old error messages is now relied on.

**Looked at again.** The refusal stays. For another registry no program can decide, since 0.1.0 never stored which source rejected an event. For another topic one
could: the row has the start of the event, which a replay could compare with the record at that offset. That was not built. The list joins its offsets into
64 spans, so it would need a stored digest of each event, for a refusal that names its way out.
Lifting it without that proof risks a wrong answer: if the rejection was this source's own and a corrected event was sent later, a backfill that can now read both counts the order twice.
