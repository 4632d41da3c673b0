# K37: a transaction with many first views never finished

**Found by** a tester of the clients and connectors.

**How it showed.** One script created 20 views of a new source whose topic had a backlog and was quiet. All was read, and the statement never returned.

**Cause.** A first view whose goal is over a second old sets a new one if it gains ground. It did so even if nothing had come, and each epoch
asked only up to the first such view. With more views than epochs in a second, the first goal was old again before the last was renewed.

**Fix.** A view is done if nothing has come, so each further round is smaller than the last. Each epoch also asks all views.

**Test.** `FirstViewTest.manyInOneTransactionComeToBeAfterTheBacklogOfAQuietLog`.
