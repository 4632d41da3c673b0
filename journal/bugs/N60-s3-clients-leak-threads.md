# N60: S3 clients leaked threads

**Found by** a tester of release 0.6.0's archives and files.

**How it showed.** With 80 archives, a node gained 1,200 threads a minute. Each `COPY` with a new prefix left five.

**Cause.** Each prefix had a client, which starts threads for its timeouts. A cache of 32 stores dropped them without closing them.

**Fix.** All clients share one thread for timeouts, so a client holds nothing that needs closing. The prefixes of one server and key share a client.

**Test.** `S3ObjectStoreTest.furtherPrefixesAndKeysTakeNoThreads`.

**What was rejected.** Closing a store that leaves the cache: a `COPY` may still be using it.
