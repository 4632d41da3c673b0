# L18: a write that had ended with 40003 landed after the client's check

**Found by.** A tester of writes, and a tester that checked a record against the promises.

**How it showed.** A commit that timed out behind a large write was booked seconds later, beside its repetition. After a cut link,
an abandoned UPDATE overwrote a later confirmed one.

**Cause.** The gateway went on offering and resending a write after a cancel, and after its client had left. Nothing bounded how
late a copy could arrive.

**Fix.** A cancel, an error or a closed connection now stops the offers, and turns each resending into a withdrawal. The client
waits up to 5 s for the true outcome, as for DDL. Each copy also carries a deadline in epoch time, 2 s after the newest epoch that
its gateway knows. A later epoch answers `LATE`, and the gateway doubles the time up to 16 s, so slow commits cannot starve a
write. The bound is in `now()`, so it holds whatever the clocks do. A cancelled commit with DDL gives `57014` in place of `57P03`.

**Test.** `AbandonedWritesTest` in the simulation, and `WithdrawalTest`.

**Cost.** A timeout can be reported up to 5 s late. A write that waits out a recovery takes one more round. The message has a new
field.
