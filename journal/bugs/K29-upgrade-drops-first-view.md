# K29: a first view that was being built during the upgrade disappeared

**Found by** a tester of the operator's tools. No release had it.

**How it showed.** The topic had unreadable events, and the resumed build failed its audit.

**Cause.** The source went on while its list of rejections was made. The audit then owed the rejections of the epochs in flight,
although the view had met them through the live reader.

**Fix.** A source with a replay is not read until it has its list.

**Test.** `UpgradedBuildTest`.
