# Advisory locks

Flyway takes `pg_try_advisory_xact_lock` before it reads its history, and has no setting that does without. Several copies of an application run it at once, through different gateways.

| Option | Verdict |
| --- | --- |
| Always answer true, or lock within one gateway | Two copies would run one migration together. |
| Ask all gateways, as `pg_terminate_backend` does | The list of gateways is what one coordinator has heard lately, so a cut hides a holder. Asking every member instead would keep applications from starting while any node is down. |
| Records in the coordinators' log | A stored format and an expiry for something that ends with its session. |
| Leases from a majority of the coordinators, in memory | Chosen |

A gateway sends all keys that it holds or wants twice a second, and at each change. One message thus takes, renews and releases, and a lost one costs only time. A coordinator leases for 28 s, and the gateway trusts 10 s from when it *sent*. Then it ends the session, and a commit checks the lease itself, for a gateway that wakes from a pause.

A coordinator that has just started has forgotten its leases, so for that time it only renews. That is also why the first lock in a new cluster waits. Three gateways can split three votes, so a try repeats for 200 ms, after random pauses, before it says false.

The first version leased for 12 s and did not fence, which [gave two holders](runs/tested-teams-tools.md). Now no write is sent or repeated once the 10 s are over, and the other 18 s cover the 16 s in which one that was sent may still appear. A gateway that lives keeps the key until the outcome is known, or for those 18 s. A change of the coordinators at first relied on the holder renewing with the new ones before a rival asked them, which [gave two holders](bugs/N34-two-holders-after-set-coordinators.md).

## DDL

At first DDL was not fenced. A backfill outlived its gateway and was published under the next holder, and a gateway that woke from a pause could still send a `DROP`.

| Option | Verdict |
| --- | --- |
| End the session before its next change | It was so already. It stops neither a statement that is being planned nor one that is logged. |
| Cancel a backfill whose gateway is silent | A new leader starts that timer anew, and can publish the view first. It also throws hours of work away. |
| Let no lease expire while its gateway has a backfill | Leases are in memory, so a restart forgets them while the backfill goes on. |
| Log the session's keys with the statement | Chosen. As in PostgreSQL, the lock lasts until the statement ends. |

No coordinator grants a key of a running backfill, and one that knows no leader grants none. A grant names the catalog's version, and the new holder waits until it can read that. A gateway neither sends nor repeats DDL once a lock is lost, and the leader ignores DDL for whose keys it has no fresh lease. That alone failed its test: a link that held messages up delivered the old renewals just ahead of the `DROP`. So a lease that had lapsed admits no DDL for 10 s. `LockedDefinitionsTest` has these cases in the simulation. A dead holder's backfill that never ends keeps the lock until its view is dropped.

## After a doubt

Time bounds when a write can begin, but [not when it shows](bugs/N33-lock-passes-on-early.md). The next holder has to wait for an epoch that opened after its grant.

| Option | Verdict |
| --- | --- |
| Wait for an epoch at each grant | Each lock would cost commits, and none could be had while they stall. |
| Wait for a number of epochs after the logged one | A follower's log trails, and it does not know how many are open. |
| Wait until an epoch's time is past the holder's last deadline | A coordinator that has restarted does not know that deadline, and time can be reset. |
| Commit an empty write, twice, if a voter has had a doubt | Chosen. The first may land in an epoch that was open already. |

A coordinator cannot learn that a doubt is settled, so it keeps no list of keys. It has one mark, and each gateway remembers the marks that it has waited for.
