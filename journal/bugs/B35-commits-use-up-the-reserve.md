# B35: commits use up a full disk's reserve

**Found by** holding the manual [against the product's promises](../weaker-promises.md). [H4](H4-full-disk-drop-hangs.md) had left it, and the manual gave it hours.

**How it shows.** Another program fills a disk of 128 MiB, whose reserve is 4 MiB, and a client goes on with a `DELETE` that finds no rows. After 133 s that fails,
and `DROP TABLE` then gets `40003`.

**Cause.** Not examined in this run. By H4, each commit adds to the log, which cannot be trimmed while its live rows do not fit on the disk a second time.
A short `DELETE` is let through to the end, since it may be what frees space.

**Not tried.** Refusing those too once half of the reserve is gone would give the operator more time, but resting epochs would still use it up.

**Fix.** The store now holds [the room to trim its log](../headroom.md).
