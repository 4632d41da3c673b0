# M8: what sessions kept was not counted

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** Long statement names, array parameters, ended subscriptions' plans and a console run of NULLs each killed a node of 1
GiB.

**Cause.** Names were free, a portal was charged its message and not its values, plans of any size were cached, and the driver's limit on
results counts no NULLs.

**Fix.** Names, declared parameters and values are charged to the session. A subscription's plan is cached only if its text is short enough
for the plan cache. The console keeps 250,000 values of a run. Suspended portals and long scripts were covered by the fixes of M1 and M2.

**Test.** `ReserveTest.theNamesOfStatementsCount` and `aPortalCountsWhatItsParametersTake`, and `ConsoleTest.aRunOfManyNullsIsCutShort`. The
subscriptions' plans have `SubscriptionPlansTest`.

**Siblings.** A tester of this fix killed a node with 3,800 short prepared statements over a wide table, whose plans were not counted. A plan
is now charged by its size, once for all sessions that keep it (`ReserveTest.aPlanThatIsFarLargerThanItsTextCountsOnceForAllWhoKeepIt`). A
console run of 60,000 empty results did the same, and is now [refused](B9-console-misleads.md).
