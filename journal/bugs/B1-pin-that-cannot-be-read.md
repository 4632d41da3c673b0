# B1: a pin was granted that could never be read

**Found by** the review of 14958fd2.

**How it showed.** A pin from a transaction beside a large write, or from any session during a view's burst, gave `57P03` for that
relation for all its life.

**Cause.** Only a lone `pin_epoch()` waited, and only for large writes.

**Fix.** `Snapshot.whyUnfinished` is the one rule: no published relation may have an error that passes by itself. A lone
`pin_epoch()` waits for such an epoch, one that is tied to its epoch gets `57P03`, and `PIN EVERY` takes the next one that
qualifies.

**Test.** `SessionCallsTest.anEpochIsPinnedOnlyIfAllOfItCanBeRead`.

**Cost.** `pin_epoch()`, and so a backup, waits while any view works off a burst.
