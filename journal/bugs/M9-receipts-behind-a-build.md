# M9: receipts piled up behind a backfill

**Found by** the review of release 0.2.0, from the journal.

**How it showed.** By reading, and then in a unit test. While one `CREATE` waited for its backfill, the coordinators kept the outcome of each
later command of its gateway, such as each pin, and copied all of them for each new one.

**Cause.** A request said only below which number its gateway waited for nothing.

**Fix.** That number now passes the requests that are known to have begun, and `RequestId.underWay` lists those. Old records have an empty
list, and give the same state as before.

**Test.** `RequesterTest`.

**Cost.** One more field in the log and in messages.

**Not bugs.** A write is answered within an epoch or given up after 20 s, so its receipts span no more than that. A gateway's past
process leaves its last few outcomes behind, which is some hundred bytes for each restart. They keep a late repeat from running twice.

**Tried in vain.** The row also named ranked views. On one node of 1 GiB, a `rank()` took in a tie of 600,000 rows of 130 bytes at once, and gave
the right rows. A `row_number()` over those rows was still working off 6,000 moves after 30 s on busy CPUs, with `57P03`. No node died, and no
view was suspended. Larger lists and the store's copy of a table were not tried.
