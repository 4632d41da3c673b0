# Prior versions in backups

**Problem.** A PostgreSQL source can rest inside a transaction for good. Its tables then hold half of it, and queries read the last whole epoch. A restore
loaded only the newest, so the rows that were served were lost ([N3](bugs/N3-backup-lacks-the-served-rows.md)). Only the chosen design was built.

| Option | Verdict |
| --- | --- |
| Refuse a single copy, and never collect the last whole point | The cluster's other tables would have no single copy, and a restore would have to choose between them and the source's. |
| Restore the whole rows in place of the torn ones | A view that also reads Kafka has taken the half in, and has no earlier state. The next snapshot's differences would then spoil its totals. |
| Copy the earlier rows into tables of their own | Reads and the collection of garbage would each need a second way. |
| **Restore both epochs, the earlier as a pin** | A segment can hold several epochs already, and the copy then is in the original's very state. |

A page of such a table has a second vector of values, from a merge of two scans. The loader writes a second version only where they differ. All prior
versions become those of the epoch before the restored one, so a replica has two epochs at most.

**A wrong guess.** This was estimated at eight hours, on the belief that continuous backups lacked the rows. Their bases are transfers, which include pins,
and each delta records what its replica kept. So they have always had them, and nothing changed in what is uploaded.

A single copy says in its manifest that it has them. One of 0.6.0 does not, and its prior versions are dropped as before.

**Cost.** A single copy reads and stores the half-applied relations twice. Nothing changes for others.
