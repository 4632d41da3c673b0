# Q14: a long `UPDATE` or `DELETE` on its own was read committed

**Found by** the review of 14958fd2.

**How it showed.** One transaction made one row stop matching and another begin to. A long statement beside it changed neither, which fits no
epoch. Every transaction is said to get repeatable read.

**Cause.** The shard ran the statement again on the newer versions of the rows that it had found, and never looked at other rows.

**Fix.** The rows that it finds now commit as any transaction's do, so it conflicts if one has been written since. Its gateway runs it again, and
first takes a `Reservation`, which makes others' writes to the table wait. So a hot row cannot starve it, and neither can deletes, which could before.
A reservation lapses 5 s after its gateway's last word. Nothing but progress rests on it.

**Test.** `WritesTest.aLongUpdateSeesNoHalfOfAnotherTransaction`, `ReservationTest` and `LargeWritesTest.longUpdatesLoseNoConcurrentOne`.

**Tried in vain.** On paper: to run the statement also on all rows that were written meanwhile. The history has only hashes of their keys, and any
bounded log of the keys themselves would let a busy table starve a large statement. At first, transactions with DDL passed a reservation. A tester starved a
statement with loaders that begin each string with `CREATE TABLE IF NOT EXISTS`.

**Cost.** After a conflict, the statement scans twice and the table's other writes wait for the second scan. Long statements on the same rows run one
after the other. A transaction with DDL that waits for over 25 s gets `57P03`. There are three new kinds of request. A large `UPDATE` that an earlier release has begun is taken back if it meets a changed row.
