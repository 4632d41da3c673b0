# Model checking

**Problem.** The simulation draws its faults at random, and random faults miss narrow interleavings. A planted bug in the [restart
rule](restart-rule.md), a leader that admits a voter without committing the record, passed 1,000 seeds. An exhaustive search finds that one
after 4,364 states, but it has to be small enough to run in every build.

**Today.** Spin searches several small models rather than one large one. Each guard of the protocol has a switch that turns it off, which
must produce a counterexample. This page is about the first three models: commits, rising epochs and restarts. Those of
[eras](changing-coordinators.md) and [moving partitions](moving-work.md) came later.

## Getting the models small

The first versions copied the code's state field by field, and none finished. The machine was busy,
and Spin searched 130,000 to 500,000 states a second.

| Model | Version | States |
| --- | --- | --- |
| commit | A last status for each worker, and any disk may be lost | over 1.9 million, stopped |
| commit | Coordinators see the disks; only the worker that lost its disk has a stale status | 160,893 |
| rising | Lost answers, each gateway's newest epoch and each restart's catching up as variables | stopped after 40 s |
| rising | A gateway tells any committed epoch; catching up is one step | 319,920 |
| restart | Every voter restarts, 2 terms | 6,468,957 |
| restart | One voter restarts, 3 terms | 779,147 |

Two arguments did most of it. Knowledge that only trails the truth makes a guard wait, so leaving it
out loses no bad behaviour. And a choice such as the in-sync set can be left open instead of stored.
We split the protocol in three along the same lines as the code, since one model would multiply the sizes.

## What the switches showed

We expected each guard to be needed by itself. Some back each other up.

- With the generation fence on deltas off, 3.5 million states held no counterexample before we stopped
  the search: the predecessor's stamp rejects the same deltas. The switch removes both.
- Without the list of where each generation was cut off, no answer went wrong with one epoch and three generations, because reads and
  deltas check stamps. What breaks is that a rolled-back replica counts as in sync. That became a third promise.

## What the models did not find

They found no hole. Reading the code to write them found four, all outside what they cover: two in
gateways' leases, one in reopening a log after a failed fsync, and one in what `40003` promises.
