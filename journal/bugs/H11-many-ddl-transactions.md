# H11: a few hundred transactions with DDL and writes stopped all commits

**Found by** a tester of writes.

**How it showed.** 300 clients that each sent `CREATE TABLE IF NOT EXISTS …; INSERT …` stopped commits for 85 s.

**Cause.** For each change, `apply` tried all pairs of such transactions. Beyond that, each snapshot had a whole catalog for each
change, and the leader logged a request again whenever its gateway repeated it: 3,600 records for 300 transactions.

**Fix.** The footprints of C5 replace the pairs, snapshots store differences (C4), and a leader logs DDL once. A transaction can
have 2,000 statements on relations, since the coordinators' work grows with their square: 1.6 s for 2,000 and 5.6 s for 4,000, on
a busy machine.
With 300 clients, on three busy cores, another client's commits now wait for 2.8 s at most.

**Test.** `ConcurrentDdlTest.aThousandTransactionsAreWrittenTogether`, `UnappliedRequestsTest` and
`TransactionTest.aTransactionsDdlIsLimited`.

**Tried in vain.** The footprints alone still left 7 s without a commit, and two elections. A profile showed the other two causes.

**Cost.** Larger scripts must be split into several transactions.
