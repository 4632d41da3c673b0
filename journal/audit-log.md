# The audit log lives in the coordinators' state

## The problem

Nothing said who had dropped a view. The log must have every change that took effect, survive restarts, hold no secret, and be out of every user's reach.

## Options

| Option | Verdict |
| --- | --- |
| A table that gateways write | A gateway that dies between the DDL and its row leaves a change without a trace. Writes also need workers, and wait behind a large write. |
| A list in the catalog | Atomic, but each failed login would make a new catalog, drop all cached plans and travel to every worker. |
| **Events in the record that changes the catalog, kept in `ClusterState`** | Chosen. A change and its events are one entry of the log, and a repeated request is logged once. |

The leader writes the events from the bound statement, out of names and keywords. The statement's text is never kept, since no filter for secrets in text is safe. Relations that a `CASCADE` takes along get events of their own, from the difference between the catalogs. A transaction with writes is noted when its epoch commits, and not when it is admitted.

Refusals come from gateways, one batch of at most 100 at a time, and the rest of a flood is counted. A gateway that dies can lose its last batch. A name that no role has is left out, because people type passwords there.

## Its size

The state is written whole every 512 log entries, so it holds 10,000 events, about a megabyte. With one queue, anybody could push the evidence out by failing to log in, or by creating tables in a loop. So the user with the most events loses the oldest, and each user's failures count apart from their changes. A user could still [push out her own](bugs/N51-user-flushes-audit-log.md), so changes now stay for an hour. Backups do not hold the log.
