# R105: a gateway in a zone that was left out confirmed no write

**Found by** a tester of cuts between zones, as a lead.

**How it showed.** Two of three zones lost each other, and commits went on without one of them. Its gateways still read, but each of their writes ended with `40003` after 20 s, for as long as the cut lasted.

**Cause.** All writes go to the leader of the shard with users' tables, and that could lie on the other side.

**Fix.** While [the survey](R45-zone-cut-with-groups.md) finds a cut, that shard prefers a leader on neither side. With three zones it has a replica there.
Passing writes on through a coordinator would cover more cuts, but takes new messages, and was not built.

**Test.** `ZoneCutTest.writesGoThroughTheGatewaysOfAllZones`, whose four cases failed without the fix. On three real nodes, each gateway ran seven kinds of statement during a cut.
Before the fix, the four that write failed on the one that was left out. Afterwards all 21 succeeded.

**Cost.** One lead moves when a cut is found.

**Left.** A gateway's writes still end with `40003` if no replica of that shard lies between the sides, or if no survey finds its cut.
If it cannot reach the leading coordinator, its DDL and pins fail too. Every statement ended within 22 s.

A tester of the fix showed that it covers only one of three zones' three pairs. With the leading coordinator on one side, the far gateway confirmed no write in 45 s, although the third node was in sync and reached both.
The leader takes the far side for failed, so no commit stays overdue, no survey runs, and the lead stays where it is. It was found too late for a fix to be tried.
`gateway-cut-from-the-leader-confirms-no-write.py` is expected to fail. The guarantees had briefly listed this among the cluster's waits, which was a weaker promise and no fix.
