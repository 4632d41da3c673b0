# N62: a hung disk after a healed cut stopped three nodes

**Found by** a tester of release 0.6.0's commits.

**How it showed.** Nothing committed for 84 s, although two of three nodes were well.

**Cause.** One node was still on probation, so no second could be left out, and one of two is no minority to blame.

**Fix.** The hung worker counts as down, so the one on probation takes its place. See [the rescue](../rescue.md).

**Test.** `LastingFaultsTest.afterAHealedCutAmongThreeNodes`.
