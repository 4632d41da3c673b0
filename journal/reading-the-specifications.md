# Reading our code against what it relies on

**Problem.** The tests of the wire protocol, of Kafka and of Raft came from the same understanding as the code. Whatever both had wrong
would pass.

**Today.** Each of those parts has been read beside the source or the behaviour that it relies on: Kafka's broker, MicroRaft 0.9 and
PostgreSQL 15. The defaults were reviewed too. This page lists each mismatch, what was done about it, and the differences that remain.
[Another](fsync.md) does the same for the file system.

## Kafka

The Kafka reader was read beside the broker's own `FetchParams` and `Partition.readRecords`.

| What Kafka does | What we did | Now |
| --- | --- | --- |
| Followers answer consumers' fetches. Only `currentLeaderEpoch` makes a deposed leader refuse. | Left that field empty, so a reader stayed with the old leader. If it lagged, the source fell behind with no error. | The field is sent. `KafkaLeaderTest`, on two brokers, waited 60 s in vain before. |
| A broker may have old metadata, and answers "out of range" to a leader epoch that it has not heard of. | Believed any metadata, and stopped the source for good. | Older leader epochs are ignored, and such a broker is asked 200 times while others are consulted. |
| A leader that is cut off from its cluster gives no error. | Refreshed metadata only after an error. | Another broker was asked every 30 s. Now [all replicas are asked who leads](kafka-reading.md#whose-end-offsets-count). |
| A batch's base timestamp may be the producer's although the broker's counts, or a cleaner's deadline. | Took it for the age of a backlog. | The batch's greatest timestamp is used there. |
| A fetch may be refused for good, as by an ACL. | Retried in silence. | It is logged. Stopping the source would need an operator after a passing mistake. |

Only the first is tested against brokers, and the second in part. All earlier tests used one broker, which is why none could see it. The filter for aborted
transactions, seeks into a batch and the check for truncation showed no mismatch.

## MicroRaft 0.9

The adapter was read beside `RaftNodeImpl` and the handlers of its source jar.

**One mismatch.** A follower ignores, and does not answer, the offer of a snapshot that is older than its commit index. Plain
MicroRaft hardly gets there, but our [restart rule](restart-rule.md) admits a voter with the newest state. After a long
absence, with another of five voters down, it then got no records and acknowledged none until the leader's next snapshot, up
to 512 entries later. Such an offer is now handled as a heartbeat. `RestartRuleTest` has the case, and failed before.
The random tests take a snapshot every 16 entries, which ends the stall within a second.

| Suspicion | Why it is harmless |
| --- | --- |
| A lone voter runs its flush task directly, past our executor, so its term's first entry commits before it is synced. | That entry holds no record, and the next one waits for a sync that covers both. |
| A leader never lowers a follower's match index, although the follower may return with an empty disk. | Admission gives it a log at least that long. |
| Installing a snapshot truncates the log after it has stored the snapshot. | Both reach the disk in one rewrite. |

## The PostgreSQL protocol

After a reading of the package `gateway.wire`, 48 unusual exchanges were sent to PostgreSQL 15 and to a gateway, and the answers compared
message by message. 27 were equal at first, and 35 after the fixes. Both methods together found these:

| Mismatch | Harm |
| --- | --- |
| A portal outlived `COMMIT; BEGIN`. | The new block could read rows of the old one's epoch. |
| `RELEASE` of an unknown savepoint succeeded. | A block committed that PostgreSQL aborts. `ROLLBACK TO` always failed the block, so it was never silently wrong. |
| DDL that failed had committed the writes before it, and did not say so. | A client would repeat them. The first fix said so in the error's detail. Now [both commit together or not at all](atomic-ddl.md). |
| `RESET ALL` ended `READ ONLY`. `READ WRITE` and `SHOW` ignored the default mode. | Writes where none were meant. |
| A query during `COPY FROM` got no answer of its own. | Later answers were out of step. The connection now ends. |
| `options` had no escapes, and an empty database was not the user's. | Refused logins. |
| While a user was looked up, input had no limit of its own. | A stranger could fill the sessions' memory. |

The 13 that still differ give the same error a message earlier or later, another code or tag, or refuse a `bpchar` parameter.
Or they accept what PostgreSQL refuses: the unnamed statement and portal after a simple query, bytes in a Sync,
`DISCARD ALL` in a string, and `READ WRITE` after a first query.

## Defaults

Each caveat in the manual and in `--help` was checked for a default that gives a wrong result, loses data or leaks.

| Default | Change |
| --- | --- |
| Data folders, with sources' passwords, were readable by every local user. | Only by their owner. |
| Without `PGSSLROOTCERT`, `backup` and `nodes` trusted any server, and the driver sends a password in the clear if asked. | Channel binding is required beyond loopback. That needs no certificate. |
| Subscriptions had three budgets of an eighth of the heap. With sessions and queries that made 96%. | They share one, which makes 71%. |
| `COPY` dropped all rows after `\.`, split a row at a lone CR, and took a header with only some names misplaced. | Errors. |

`HEADER` on a file that has none still drops a row. Refusing a first line that reads as data would also refuse headers such as
`2023,2024`, and the statement said that there is one. `--lost-coordinators` stays dangerous if it is left in a service's command line.
