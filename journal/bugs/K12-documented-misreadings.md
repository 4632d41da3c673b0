# K12: three misreadings that the manual described

**Found by** the review of 14958fd2.

**How it showed.** An unknown envelope that shared one column's name gave a row of NULLs. A rejected upsert left its key's old
row. A record time far ahead owned a key across partitions for good.

**Cause.** Envelopes were known only by their fields' names. A row could not be unknown. Any time was believed.

**Fix.** An event with at most half of the columns is rejected if an object in an unknown field has more of them, and at least two.
A rejected upsert [fails its key's row](K24-unknown-values-left-rows-stale.md). A stored time that is over a year ahead is
forgotten when a record of the present comes, since that was certainly written after the other was read. Thirty seconds ahead
are enough if the reader saw that record arrive within the last 10 s, and its time agrees with the cluster's clock.

**Test.** `EnvelopeTest`, `wrapper-unknown-sharing-a-name.case`, `UnknownValuesTest` and
`UpsertSourceTest`.

**Tried in vain.** Searching every event that lacks a column would reject sound ones with a nested field of that name. Sending every
sparse event to the slow reader took the fast one from sources that read paths, which `PathsTest` noticed. Capping times by a clock
would order two false times by when they are read. A tester of these fixes showed two regressions. Doubting times from an hour ahead
let old records win under a slow clock. The rule for envelopes changed what existing sources count, so only new ones have it.

**Cost.** A sound event that is sparse and has such an object is rejected until that field is a column. An envelope with only one
column inside still passes for a row.

**What is left.** [False times in a backlog](K12-false-time-in-a-backlog.md).
