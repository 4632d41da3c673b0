# H24: a broker at a reused address was never read again

**Found by.** A tester of the connectors.

**How it showed.** Two brokers restarted and swapped addresses. The source stayed `unreachable`.

**Cause.** The connection to the wrong broker worked, so it was never made again.

**Fix.** A connection that has brought refusals for 2 s is closed, and the name is looked up again.

**Test.** `FetchingTest.aBrokerThatKeepsRefusingIsConnectedToAnew`.
