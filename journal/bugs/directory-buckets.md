# A backup did not work on an S3 directory bucket, and said nothing of lost objects

**Found by** reading S3's API reference, and shown on a stand-in. No real directory bucket was tried.

**Cause.** Such buckets answer `Content-MD5` and `start-after` with 501. Every 5xx counted as passing, and the audit showed no passing failure, so a backup whose listings all failed stayed `running`.

**Fix.** A store leaves out either of those once it has got a 501 for it. Any other 501 is a refusal. The audit shows any failure that three passes in a row have had.

**Not taken.** A CRC32 in place of the MD5 needs no second try, and suits both Object Lock and directory buckets. But servers that lack the newer checksums may refuse it, and those work today.

**Tests.** `S3ObjectStoreTest` and `BackupAuditTest.aStoreThatKeepsFailingItsAuditIsShown`.
