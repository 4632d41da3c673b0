# R41: a rolling restart refused queries for overload

**Found by** a reader of [the rolling upgrade's figures](../rolling-upgrades.md), which had 3,301 refusals and no cause.

**How it shows.** 300 clients of one gateway and 900 of another each asked ten times a second, all together. The second node was stopped, and its clients moved to the first. 0.4.0 had refused nothing before, and refused 49,933 of the next 179,100 queries.

**Cause.** Over twice a loop's usual rate is a spike to `Demand`, wherever it comes from.

**Fix.** A gateway that stops tells the others first. They learn their usual rate anew, as after a start, unless a spike is under way.

**Cost.** A real spike that begins within the next 80,000 or so statements waits for up to 5 s, and is not refused early.

**Test.** `AdmissionTest.theClientsOfAGatewayThatStopsAreNoSpike`.

**Left.** A gateway that is killed tells nobody. The two subscriptions that ended in a mixed cluster on four overloaded CPUs were not traced.
