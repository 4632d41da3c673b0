# N66: a new snapshot hung or repeated for ever, and so did a changed `ltree` key

**Found by** a tester of release 0.6.0's PostgreSQL source.

**How it showed.** When its connections fell silent, a new snapshot never ended. Under `idle_session_timeout` it began again and again. A fetch by an `ltree` key failed for ever.

**Cause.** A copy has no timeout, since it may rightly wait for long, and nothing watched it. Its idle connections kept the login's timeout. The key's `=` was not on the search path, and every failure was tried again.

**Fix.** The session asks the server each second while it copies, and the kernel probes each connection. The timeouts are turned off. A fetch uses the operator of the key's index, and a failure that does not pass stops the source, with `REPLICA IDENTITY FULL` as the way on.

**Test.** Three tests of `PostgresServersTest`. The kernel's probes have none.
