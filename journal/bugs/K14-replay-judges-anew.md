# K14: a replay judged events anew, and kept quiet about it

**Found by** a tester of the connectors.

**How it showed.** After a schema had left the registry, a replacement cut revenue from 1005 to 5. After a schema was registered
late, a new view counted events that were listed as rejected.

**Cause.** A replay decoded by the columns, schemas and release of its own day, and its rejections were thrown away.

**Fix.** Each epoch commits a source's `RejectedOffsets`: up to 64 spans, each with a count and a checksum. A replay leaves out
the offsets of full spans without decoding them. Its other rejections are booked against the source's in a `ReplayAudit`, which
commits with its offsets. A build whose audit is not zero when it is level fails with `55000`. `history = 'available'` and
`'discard'` waive the audit.

**Test.** `RegistryTroubleTest.aReplayJudgesEachEventAsItsSourceDid` and `RejectionListsTest`.

**Tried in vain.** A count for each partition was the first design. It cannot check a replay that starts in mid-history, lets two
changes cancel, and would refuse every later view of a source whose schema came late.

**Cost.** `SourceProgress` and `BackfillProgress` have new stored fields. A source with scattered rejections adds up to some 5 kB
to each commit record. A replay that starts within a joined span is checked only from that span's end. The audit compares which
events count, and not their values.
