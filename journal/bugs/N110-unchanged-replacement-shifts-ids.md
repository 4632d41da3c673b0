# N110: a transaction gave a view's name to another relation

**Found by** the tester of the record, whose random transactions met an odd refusal.

**How it showed.** A transaction repeated a view's query with another `priority`, and wrote a row. It committed, and the view was then a plain view without columns, whose totals were gone. With a new view in place of the write, the old view could serve the new one's rows.

**Cause.** Such a replacement only alters options, and takes no ids. It was staged as a full one, so the commit's replay took ids for it, and all later relations were published under others' ids.

**Fix.** It is staged as the alteration that it was. Two guards stand behind that: a replayed step must take just the ids that were staged for it, or the commit gives `40001`, and no change may give two relations one id.

**Tests.** `StagedStepsTest.eachNameGetsWhatWasBuiltForIt` and `noChangeMayGiveTwoRelationsOneId`. Both of the tester's scripts hold.

**What 0.6.0 can have stored.** Such twins stay, and can be dropped. Nothing brings the lost totals back but a backup or a backfill.
