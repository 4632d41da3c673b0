# B34: a large write or a burst keeps its relations from being read

**Found by** holding the manual [against the product's promises](../weaker-promises.md). The manual described it, but not as a bug.

**How it shows.** Beside an `UPDATE` of 2 million rows, a look-up in that table waits for over 2 s. When the one partner of those rows changes, a view that joins them
gives `57P03`. No answer is wrong, but a healthy cluster should answer, and refusals are meant for overload.

**Cause.** Both changes are applied in place over several epochs, so the epochs between hold half of them, and must not be served.

**Fix.** Nothing else can change a locked table, so until the write is whole its rows are exactly those of the last epoch before it. The lock in each commit record now names
that epoch, and the indexes that were readable at it (`PriorVersion`). An epoch stays readable while any readable epoch names it, so pins and transactions need nothing of their own.
A query wraps its requests once (`EarlierRows`), and each replica picks the epoch by table. So point reads, scans, joins beside the data, subscriptions and serving nodes all go one way.

| Option | Verdict |
| --- | --- |
| **Read the table at the epoch before the write** | Chosen. The write stores nothing more, and the store keeps the old rows as it does for a pin. |
| [An overlay of old rows](../staging-large-writes.md#options) | Not built. Every index would need one too, and each row would be written, and later deleted, once more. |
| Serve the whole earlier epoch | Not built. Epochs would go back, or all other views would be stale for as long as the write lasts. |

**What it took besides.**

- If another write has changed the table earlier in the same epoch, no epoch has the right rows. The large write then takes its first turn back, unless it ends in it.
  Waiting for an epoch without other writes could starve it. Always beginning an epoch later would lock views for every write that only might be large.
- The first version took that turn back, and then let the same epoch resume the write. The simulation showed 98 rows of a load of 600 in all five seeds.
- Conflicts went by the epoch in which each part was checked. A transaction can now see the old rows after that epoch, and would have lost an update. All keys now count from the write's last epoch.
- Shared results go by when the stored rows last changed, which is no longer when their readers' rows did. So these queries share nothing.
- A `TRUNCATE` on a short disk waits for its old rows to be freed, and would wait for itself. So the prior version is given up where a pin would be refused.

**Views.** A view that is made from the table alone, and does not use `now()`, stands still with it. So the prior version names those views too, if they were readable then,
and what the write does to them meanwhile fails no read. Any DDL ends that, since a replacement may keep a view's table under another layout.
Subscriptions still wait, because they find a view's changes by its own epochs. Views of several tables that one write locks could follow, and were not built.

**Short bursts.** A burst of one epoch, as at the end of a backlog, refused one of the fault checker's requests now and then. Reads now wait for a burst as they do for sources that are apart,
and so does a transaction's first query, since its later ones are tied to that epoch. The wait is bounded by the burst's age at the gateway (`BurstAges`), and not only by the statement's patience.
Otherwise rows that expire for minutes would add 2 s to every transaction. A burst that has become a backlog is overload, and is refused at once. `AlignmentWaitsTest` and `BurstAgesTest` show this.

**Left.** A view in a burst of over a second is behind, also once the write that caused it has committed. A view that also reads sources has no earlier epoch with the right rows.
Nor can a prior version serve the script's burst. Its one-row write has been confirmed, so the view's old rows would contradict the table in the same query.

**Test.** `ReadsBesideLargeWritesTest` and `ViewsBesideLargeWritesTest` in the simulation, and `LockedTablesTest`.
