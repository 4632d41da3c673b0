# Cheaper tests, and small machines

**The problem.** The tests took 29,000 CPU-seconds, and 20 to 30 minutes on 32 CPUs. System tests were 64% of that, and the simulation 27%.
Their JVMs live for a minute or less, and spent much of it compiling: in a new cluster of three, the compilers took a third of all CPU time.

All figures are CPU-seconds of single runs, on 4 CPUs of a machine that did other work.

## The nodes' compilers

| Option | Starting three nodes | `JdbcTest` | `LockedTablesTest` and `TimeOfDayTest` |
| --- | --- | --- | --- |
| As users run them | 16.7 | 41.4 | 120 |
| Only the quick compiler | 13.0 | 26.8 | |
| That, and the cache of classes. **Chosen.** | 8.2 | 25.8 | 85 |
| Both compilers, the second only for far hotter code | 12.5 | | 100, with the cache |
| The quick compiler, and no verification of classes | 10.0 | | |

We expected the fourth to win, since hot loops would still be optimised. But until then all code runs with the counters that profile it.
The fifth is deprecated, and the cache gains more. A full run now makes that cache first, for 15 CPU-seconds.

Timed tests and the six classes with the tag `full-compiler` run nodes as users do, so the optimised code still meets faults. Brokers and the
system tests' own JVMs follow the nodes. `ArchitectureTest` fell from 37 to 17.

## Sharing

Ten classes that only create relations use one cluster in turn. `JdbcTest` then takes 8 instead of 26, and `TimeOfDayTest` 2 instead of 27.
After each class its relations are dropped, and the class fails if anything else is left or a node has died. No broker is shared: most
classes stop theirs, or need their own settings.

Other modules' classes share a JVM for 240 s instead of 60.

## The simulation

Its profile is flat. The largest single part is the computation of the expected answers, with 7%. So only its JVM changed. These are 16 seeds,
which gave the same results each time:

| JVM | CPU-seconds |
| --- | --- |
| The default | 348 |
| The parallel collector, a young generation of 2 GiB, compact headers | 299 |
| Those, and as little inlining as nodes have. **Chosen.** | 240 |
| Those, with only the quick compiler | 327 |

Compiling weighs more in 16 seeds than in the full 340, so the whole test gains less.

## Together

76 classes, for which `costs.txt` had 8,853 CPU-seconds, now took 4,253. That overstates the gain, since the old figures came from a run
under more load: it had 70 for `JdbcTest`.

## Waiting

The system tests had over twenty loops of their own that waited. Most now use Awaitility, with a limit of five minutes. Those that fault tests use keep their
60 or 90 s, and so do the scripted cases, since a known bug's case waits for all of it.

`WallClocksTest` refuses new sleeps and readings of the clock in tests that are not timed. 89 were left, in 45 classes. They pace a load, date
events, let a real period of the product pass, or wait in modules without the test kit. The timed tests still assert both answers and times, on CPUs of their own.

## A machine that is too small

The runner silently gave 2 CPUs to a test that asked for 16. And 2 CPUs cannot do all tests in the 90 minutes that CI has.

| Option for CI | Result |
| --- | --- |
| Run all anyway | It is cut off, and says nothing about the code. |
| Fail, and name what did not fit | Chosen for CI. On a small machine it always fails, but a pass always means that every test ran. |
| Fewer seeds and longer limits | The tests are weaker under the same names. |
| Run what fits, name the rest, and end with `INCOMPLETE` | Chosen outside CI. It was first built for small CI machines too, and taken back, since a change could then land without its fault tests. |

The time goes first to the static checks and the scripted cases, and then to the jobs whose tests cost least each. We first ordered whole jobs by cost.
That would drop a module's hundreds of unit tests for a few system tests.
