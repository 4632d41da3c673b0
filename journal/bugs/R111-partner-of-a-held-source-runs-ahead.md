# R111: the partner of a source that waited for a view ran ahead

**Found by** a tester of clients' records, first in a run with full disks. Release 0.4.0 has it too.

**How it showed.** Deliveries waited while a critical view worked off a burst. Sales went on, and a critical view of stock that is steady at 60 answered −104. Both sources showed `running`.

**Cause.** The planner counted a source that it held itself among the paused ones, which hold no other back.

**Fix.** A held source with unread events has a standing, from the moment up to which it is complete. The rules for backlogs then apply. Its partners go on at once if other views gain by that,
and the views over both give `57P03`. A critical view over both makes them wait. The tester's script then had sales at most 0.9 s ahead.

**Wrong first tries.** Partners were at first let go only after 2 s, as beside any backlog, and `BoundsTest` found another view 2.003 s stale. Then a tester of the fix found a partner that stalled for the whole hold:
it had a backlog of its own, and so was taken for the hindrance. A held source is now chosen first. The next tester found that a partner's wait counted as lag, so epochs grew to 0.4 s, and the burst took 29 s instead of 9.
Such a wait no longer counts, and it takes 9.4 s. That last mending has had no tester.

**Test.** `HeldSourceTest`. Four forms were seen to fail without the fix, the fifth without the first mending, and three without the second.

**Cost.** Views over a held source and another one are refused or stale, where they answered out of step. A hold for disk space gains less if a critical view ties the other sources to it.

**What is left.** A held source has no readers, so the times of its unread records are unknown, and the time of their arrival stands in. With imported history, sales ran 574 s ahead
(`sources/history-runs-ahead-of-a-held-source.py`). The last reported record time would cover only a backlog that began before the hold. To count the source as in doubt would cover all, and was not tried.
A reader of the fix saw that a new leader took a held source whose log it had not seen yet for empty. It now takes it to have a backlog. A tester killed and paused the leader during holds, and sales stayed within a second. No test in CI aims at that, or at a hold for the quota of stored input.
Also by reading, a held source is not awaited after an outage of the brokers, so a partner that is back first can gain a lead.
