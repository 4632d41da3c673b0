# R84: a gateway that lost only its link to the leader refused every read

**Found by** a tester of the core, in the fix of [R26 for serving nodes](R26-serving-node-serves-lost-commits.md).

**How it showed.** One link of three nodes failed. The follower reached a majority, and yet gave `57P03` for as long as the cut lasted.

**Cause.** The cut starts a generation of which the follower's coordinator does not hear. That fix had it withhold its vote for any generation that it does not know. The cost was noted, but not that it can last.

**Fix.** A gateway that meets such doubt adds the ids of its generations to its rounds. A coordinator that finds its own among them is merely behind, and votes. It forgets that epoch if its own history takes another way.
A vote without those ids would have let a lost epoch hold up all other gateways.

**Test.** `SurvivingGatewaysTest.aCoordinatorThatIsMerelyAGenerationBehindStillCounts`, which fails without the fix.
