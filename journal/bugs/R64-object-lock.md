# R64: a bucket with Object Lock took no backup

**Found by** a tester of the backups, by reading.

**How it showed.** A stand-in saw no checksum on any `PUT`, and S3 wants one under Object Lock. No real bucket with a lock was tried.

**Cause.** The library's checksums were turned off, since many servers lack the newer ones.

**Fix.** Each `PUT` has `Content-MD5`, which all servers know. The manual says that a versioned bucket needs a rule for noncurrent versions: deleting those is the owner's choice.

**Test.** `S3ObjectStoreTest.objectsAreSentWithAChecksum`.
It had not been seen to fail, and did when the fix was later taken out.
