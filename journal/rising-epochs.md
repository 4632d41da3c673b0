# Keeping epochs rising across gateways

**Problem.** A query that starts after another has finished must read the same epoch or a later one, on any gateway, with no token from the
client and no trust in clocks. At 50,000 queries a second that check is on the hottest path. Queries must also go on while a leader is
elected.

**Today.** For each batch of queries, a gateway tells a majority of the coordinators its newest epoch and asks for theirs. This page calls
that exchange a *round*, and the coordinators *witnesses*. It takes one round trip and needs no leader.

## Options

| Option | Cost for each batch of queries | During an election | Rests on |
| --- | --- | --- | --- |
| Ask the leader, which confirms with a quorum (Raft's read index) | two round trips | waits, about 0.5 s | Raft |
| Leases: a commit waits until every gateway has heard of it or timed out | none | goes on | bounded clock drift; a dead gateway stalls commits |
| **Witnesses**: tell a majority of coordinators my newest epoch, and ask for theirs | one round trip, with one remote node where the gateway's process is a coordinator | goes on | majorities meet |

Only the third was built; the other two rows are reasoning. Leases are cheaper, but a paused virtual
machine stops its monotonic clock too, and then serves an old epoch.

An epoch is served only after a majority has been told of it, so any later round hears of it. The
witnesses keep that in memory. A restarted one stays silent until its log has caught up, and what it
had been told was committed, so nothing is forgotten. `testing/spin/` checks this, and the black-box checker
caught a planted stale read 127 times.

## What it costs

At 1.5 million events and 30,000 queries a second on 8 busy cores, the threads that carry the rounds
(and the heartbeats) took 5.9% of the engine's CPU. Rounds were then paced to one in 0.7 ms while queries
kept arriving, and we believed that a lone client was never paced. On virtual machines with a 2 ms round trip, this is one
of a query's three round trips.

## Few clients

A lone client was paced after all. Coordinators spaced rounds so as to get 4,000 a second in all, and a client that asks again at once is one
round for each query. Up to eight gateways are now never paced, and more share 8,000 rounds a second. Rounds also have channels of their own: the witness answers on the thread for queries, and the
gateway's first loop reads the answer itself, which saves a hand-over.

The round trip to a second node stays. To answer without it, a gateway would have to know that nobody has served a later epoch, and so the others would have
to wait for it before they did. Only a clock can end that wait when it is cut off. Memory shared between the nodes of one machine would do it, but would
help only clusters that have one machine.

With pgbench on prepared point reads, three nodes and PostgreSQL took turns on the same 8 cores, which other work kept busy too. Three runs each:

| clients | Tidemark, a second | PostgreSQL 15 |
| --- | --- | --- |
| 1 | 2,294; 2,993; 2,742 | 5,814; 7,058; 6,055 |
| 64 | 51,365; 52,234; 56,481 | 135,921; 77,888; 98,288 |
| 192 | 80,119; 78,832; 83,629 | 86,689; 76,517; 90,612 |

One client takes 2.2 to 2.5 times as long, which is the second round trip. With many clients, three loops stand against eight cores. Two
loops for each node would raise that, but split a crowd's rounds and so cost the main job more. [Later
runs](short-path.md#joint-runs-and-the-length-of-the-beat) showed that cost, and found more loops slower with 64 clients too.

## What went wrong

- We assumed that a gateway which is silent has stopped serving. Two of the first 348 simulated seeds
  had a slow gateway that went on confirming epochs while its heartbeat starved, and a transaction
  lost its epoch. A round now sends an overdue heartbeat first, and holds its epoch until the
  callbacks have run.
- A review found two more ways to lose a transaction's epoch, which the simulation had not: a new
  leader replaced a lease by the older one in the log, and a late heartbeat of a gateway's earlier
  process replaced the present one's. Leases are now kept for each process, and inherited as a union.
- The price is that a gateway which dies keeps about a second's epochs pinned for 12 minutes, or until
  it restarts.
- `max_staleness` first trusted a reader that saw nothing unread. After a broker restart the checker
  got answers that were 19.7 s stale under a 2 s limit: the reader had simply not heard from the
  broker. Freshness is now proved by end offsets that the coordinator asks for (`LogEnds`).
