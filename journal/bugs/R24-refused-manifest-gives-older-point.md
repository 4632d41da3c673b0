# R24: one refused request made a restore take an older point

**Found by** a tester of the backups.

**How it showed.** A proxy answered two reads of manifests with 400. The restore succeeded with 3 of 5 rows.

**Cause.** Every failure that was not passing counted as damage, and damage gave an older point with only a warning.

**Fix.** `ObjectStoreFailure.isLoss` is true only for an object that is missing or fails its checksum. Nothing else is passed over. A restore that cannot read the
manifest after its point stops, and names the `--at` that takes that point.

**Wrong first idea.** Stopping at any damaged manifest would leave no way on. Points' times rise strictly, so an `--at` that equals one needs no later manifest.

**Test.** `BackupSimulationTest.aRestoreTakesAnOlderPointOnlyIfItIsToldTo`.
It had not been seen to fail, and did when the fix was later taken out.

**Cost.** A script that restores must give `--at` if the newest manifest is damaged. Newest manifests that are gone without a trace look like a backup that ended earlier.
