# R50: a session token with a line break was shown

**Found by** a tester of the guards.

**How it showed.** The token stood in `tidemark.backups`, in an error and in the log.

**Cause.** The JDK's HTTP client quotes a header that it cannot send, and its message was passed on.

**Fix.** Such a value is refused. `S3ObjectStore` also takes the secrets out of every message, for tokens that are stored already and for servers that quote them.

**Test.** `S3ObjectStoreTest.aTokenThatCannotBeSentIsNotShown`.
It had not been seen to fail, and did when the fix was later taken out.
