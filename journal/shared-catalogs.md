# One copy of a large catalog

**Problem.** Catalogs that the limits accept killed nodes of 1 GiB ([N160](bugs/N160-grants-on-all-tables.md), [N164](bugs/N164-large-catalog-at-a-restart.md)). The first guess was that the limits' factors were too small. Heap dumps showed that the number of copies had no bound, so no factor would have done.

| Catalog | What held the 256 MB |
| --- | --- |
| 16 MB of comments | 205 MB of queued answers to gateways, and 15 MB of the catalog itself |
| 530 functions | 126 MB of queued answers, 32 MB of arriving ones, and two decoded copies of 25 MB |
| 580 wide tables | Four decoded copies of 25 to 36 MB, and 42 MB of queued answers |
| 450,000 privileges | Four decoded copies of about 57 MB |

**Decision.** Catalogs, relations and lists of privileges are `Bulky`. Such a record travels as a message within a message. The sender remembers its bytes weakly, so all queued messages share them. The receiver remembers the record weakly under the SHA-256 of those bytes, so all its roles and all versions of the catalog share what has not changed. Strings within are interned. Equal attachments are one array on a node, whether they arrive for its gateway or its worker, or are being sent.

**What the last step gained.** With 530 functions and 16 MB of comments together, and only a gateway's arriving attachments shared, two nodes had 35 full collections each, which left up to 234 MB. With all shared there was none.

**Not chosen**, and not built.
- Lower limits: see above.
- Sending a catalog at most once a second: a lost message would then delay a gateway, and ten gateways would still be ten copies.
- Sharing by `equals`: that needs the decoded copy first, and ignores the order of privileges.
- Sending differences, as the log does: a node that starts still needs the whole.

**Cost.** A receiver hashes each catalog that it gets. The repeated answers still cross the network.
