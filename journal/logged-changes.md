# The log holds changes of the catalog

## The problem

Up to 0.3.0 the Raft log held DDL, and every coordinator ran it. So the code of DDL was a stored format: a later release had to give each
old record its old result. That failed once, when 0.2.0 counted a `DROP USER` of 0.1.0 as two versions. Each later fix needed a branch on
an enum, `Rules`, which ran through five classes. Two releases could never have shared one log.

DDL ran in more records than its own. Cancelling, the start and the end of a build, a suspension, and the commit of an epoch with a
transaction's writes all changed the catalog.

## Options

The leader must work a change out before it logs it. But up to 64 of its earlier records may not have been applied yet.

| Option | Verdict |
| --- | --- |
| Allow one change under way at a time | Not built. A commit that publishes a transaction would wait for DDL, and each statement would cost a round of the log. |
| Work it out on the applied state, and try again if the version has moved | Not built. A commit cannot be tried again, since the next ones are already behind it. |
| Keep a second state on the leader, with each record applied as it is proposed | Chosen, as `Proposer`. |

The log applies a leader's records in order, and loses one only when that leader stops leading. So the second state is what the first will
become. The two share their catalogs at the start, and nothing is answered or announced from the second. A change still names the version that it
applies to. On any other it is ignored, and a leader that sees this halts.

The second state has the receipts of requests that are under way, so `UnappliedRequests` could go. Pins are still logged as requests, since
they only count.

The price is that the leader applies each record twice, and that a record holds each relation that it changes in full. The start of a
build used to log only offsets. Neither was timed. A record does not grow with the number of relations, which `ProposerTest` checks.

A transaction that is being built still has its statements in the catalog, and the leader of the day runs them again at the end. Only that leader
does, and it logs the result.

## Old logs

`upgrade/log` has a copy of the code of 0.3.0, about 1,500 lines. Without the copy, the branches would only have moved, and no rule of DDL could change.

The copy still calls `Catalog`, `Relation` and `Grants`. To guard those, the real 0.3.0 applied random logs: 150 steps of DDL over seven names,
with stale transactions, cancels, suspensions and commits, under the old rules, the new ones, or both in turn. The copy reached the same
snapshot for all 1,500 logs, with 181,845 records. `RandomLogsTest` keeps the first 60.

## The cluster version

The version could have been a record of its own, which takes effect with a new generation. It is a field of the catalog instead. That
already reaches every worker and gateway between two epochs, and every snapshot and backup, so raising it needs no message and no rollback.

A first idea was that the gateway names the version. But a gateway of the old release would then report success and change nothing. So the
leader adopts its own newest version, and only if every node has reported the same. A node can still be put back just after it has reported.
So a coordinator refuses to read a catalog that is too new, and any other node is told to stop when it calls.

One drill used four real nodes, and two builds that differed only in their name and newest version. They were upgraded one by one, put back,
upgraded again and finalized, while a client committed 70 transactions that each made a table, a row and a view. None failed, and all views
were right. `FINALIZE` was refused with a node down and with mixed builds. Afterwards the old build stopped, as a coordinator and as a worker, and
refused the backup.
