# Q32: `SUBSCRIBE` and `COPY TO` could not read their session

**Found by** a tester, as a lead. The rest showed while it was being reproduced.

**How it showed.** `current_setting`, `version` and `pg_backend_pid` "did not exist" (`42883`) in `SUBSCRIBE` and `COPY TO`, also through a
plain view. So did one such call inside another, and any function of the session that a query would call for each row.

**Cause.** Those two statements had a way of their own to pass `current_user`, and none for the other calls.

**Fix.** They take their calls out as queries and writes do, and the special way is gone. A subscription keeps the values from its start, and
shares a feed only with those that have read the same. A call that cannot be taken out gets `0A000`.

**Test.** `SubscribeTest.eachSubscriberReadsItsOwnSession` and `aReplacedViewMayReadOnlyWhatItsSubscriptionHasReadOfTheSession`,
`SessionCallsTest.aCopyReadsItsSession` and `aCallForEachRowIsNotSupported`.
