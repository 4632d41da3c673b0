# C14: DROP and CREATE beside a replacement halted the coordinators for good

**Found by** a tester of migrations and rights.

**How it showed.** A transaction dropped and created a view while one below it was being replaced. Once that switched, every
leader died.

**Cause.** The transaction was checked on a catalog in which its `DROP` had already ended the other build. In truth that went on,
and removed what the hidden view read.

**Fix.** `Soundness` checks the real catalog after each change: no id dangles, no build reads what another replaces, and no two
replace the same. The transaction gets `55006`. A halted cluster drops the broken build when this release leads it.

**Test.** `ConcurrentDdlTest.dropAndCreateCannotReadWhatIsBeingReplaced`, `EarlierLogsTest` and `ConcurrentDdlSimulationTest`.
