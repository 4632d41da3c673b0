# Thousands of subscribers with a query each

**Problem.** 8,000 clients each followed one seller's last day with `COPY (SUBSCRIBE …) TO STDOUT`. Many never got a
`commit`, and ended with `57P03` after 20 s, although the view was fresh. None was dropped after its first `commit`.

**Causes.** The first guess was `now()`, but such a query is still a look-up by key.

1. Constants were lifted out of `SUBSCRIBE`, but not when it stood in a `COPY`, so each feed had a plan of its own. A plan keeps
   its idle operators only until the next collection. Building them again took 56% of the thread's samples, and made the
   garbage for the next collection: 128 in 12 s, against 21 with one plan.
2. A new feed counts as a scan until it has been planned, and four scans run at once. All look-ups of an epoch ran as one task,
   so a place for a scan came free only after a whole round of them.

**Decision.** Lift the constants in `COPY (SUBSCRIBE …)` too. Let the look-ups run in turns of a millisecond, or for as long as
they have waited, so that heavy scans cannot starve them instead.

Three nodes of 2 GiB shared their CPUs with the client, on a busy machine, without the warm-up. Subscribers came at 200 a second
and stayed until 30 s after the last. "Age" runs from when any subscriber got an epoch until this one got its next. It includes
the second between a quiet stream's commits.

| CPUs | Build | Dropped | First `commit`, p99 | Age, p99 and most |
| --- | --- | --- | --- | --- |
| 4 | Before | 0 | 7.5 s | 1.5, 2.0 s |
| 4 | Both changes | 0 | 0.04 s | 1.1, 1.2 s |
| 2 | Before | 4,999 | 28 s | 2.4, 3.4 s |
| 2 | Before, again | 4,777 | 28 s | 1.8, 2.7 s |
| 2 | Turns alone | 2,550 | 25 s | 2.5, 3.9 s |
| 2 | Lifting alone | 0 | 0.6 s | 1.2, 1.4 s |
| 2 | Both changes | 0 | 0.5 s | 1.4, 1.7 s |
| 2 | Both, with a build and tests on the same CPUs for part of the run | 0 | 1.4 s | 3.5, 3.8 s |

Each row is one run. Lifting is enough for this load. The turns help where plans cannot be shared.

**Tests.** `SubscribeTest` and `FingerprintTest`.

**What is left.** Thousands of queries that differ in shape still cost what "turns alone" shows, and newcomers that the thread
has no time for [get `53000`](bugs/R42-overload-waits-instead-of-refusing.md). A feed could keep its operators, charged to the subscriptions'
memory, and planning could leave that thread. Neither is built. [H22](bugs/H22-large-subscription-never-catches-up.md) concerns
one feed that scans, and was not examined.
