# M1: cached plans filled the heap with idle buffers

**Found by** the review of 14958fd2.

**How it showed.** 286 paging queries with different offsets killed a node of 1 GiB.

**Cause.** Each cached plan kept its operator trees, with their buffers, if their last run had done little work. Nothing counted
those bytes, on gateways or workers.

**Fix.** `Spares` holds every idle tree weakly, as it already did the large ones. A busy plan reuses its trees between
collections, and idle ones take nothing that the heap needs.

**Test.** `IdlePlansTest`.

**Cost.** A plan builds its operators again after a collection. That was not measured.
