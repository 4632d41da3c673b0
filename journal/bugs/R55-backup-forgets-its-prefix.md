# R55: a backup stopped for good after 256 recoveries without an upload

**Found by** a reviewer of the backups, by reading.

**How it showed.** In the simulation, after 260 restarts beside a paused backup, `RESUME` said that the prefix held another cluster's backup.

**Cause.** A manifest named its cluster by a generation's id, and the lineage keeps only the last 256.

**Fix.** The lineage also has one id for good, which the leader chooses and manifests carry. If their generation is forgotten, the backup takes new bases.

**Test.** `BackupManifestTest`. The simulation passed with the fix too, but it takes three minutes and 8 GB, so it was not kept.
It had not been seen to fail, and did when the fix was later taken out.

**Manifests of 0.4.0** have no such id. So as the lineage gets one, it also keeps the generations' ids of that moment for good, which takes at most 2 KB.
`BackupManifestTest.soItDoesIfRelease040HasWrittenIt` shows that. A paused backup could have written a new manifest instead, but it promises to upload nothing, and its store may be away.
