# N164: an accepted catalog killed nodes at a restart

**Found by** a tester of the fixes to the cluster.

**How it showed.** With 16 MB of comments, 530 long functions or 580 wide tables, nodes of 1 GiB ran out of heap at each start.

**Cause.** Until a gateway has the catalog, every answer to it carries one, and each was encoded anew. In the heap dumps, 205 of 250 MB were such answers in the queues of connections. With wide tables there were also four decoded copies of 25 to 36 MB, two thirds of them columns' names.

**Fix.** Messages [share a catalog's bytes, and receivers its parts](../shared-catalogs.md). `RightsRoom` no longer encodes into an array just to learn its length.

**Test.** `CatalogGrowthTest.messagesShareACatalogsBytesAndReceiversItsParts` and `SharedPartsTest`.

**Cost.** A new protocol revision. A comment counts 32 bytes more towards its limit, since a short one takes far more heap than its text.
