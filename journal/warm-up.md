# Compiling before the load comes

**Problem.** Three new nodes spend about 100 CPU seconds in the JIT compiler, and until then their code is several times slower. A new
cluster that met the full load on 8 cores fell 15 to 21 s behind.

**Today.** Each node of a new cluster first runs a scratch cluster of three nodes in its own process, for at most 20 s, on events from a
stand-in for a Kafka broker. With 22 s of that, the real cluster was fresh after 7 to 9 s in four of [six
runs](main-job-cpu.md#at-the-full-load), and after 16 and 24 s in the others.

## Options

| option | verdict |
| --- | --- |
| The JDK's ahead-of-time cache with method profiles | Saves 10 to 25% of the compiling, and holds no machine code. |
| Rehearse the real pipelines, as a worker that joins does | A new cluster has no pipelines yet, and that rehearsal touches neither the store nor the gateway. |
| Call the hot classes directly | A second wiring of the engine, which would go stale. Its call sites would see other classes than the real ones. |
| **A scratch cluster, with pgjdbc clients** | Chosen. It is the product's own wiring, and `prepare` shares it. |
| Warm up on every start | After a power cut nobody can wait 18 s. Only a new cluster has that time. |

The scratch views are not those of any benchmark. They have one of each common operator, key and type. Events first came from the built-in
generator, which left Kafka's client, lz4 and the slicing of batches cold. Only seven of the gateway's methods were optimised by the end, too.

With 24 clients from the start, the scratch lanes starved instead: five epochs in 13 s on two slow CPUs. Now one client runs in the first half, and twelve
in the second. A warmed node also no longer starts from the smallest epochs. These changes were measured only together. The figures below are those of the first version.

## Figures

Commit 72f07fcf ran without and with the warm-up in turn, on 8 cores of an AMD EPYC of family 25, the slower of our two kinds of machine. It got
2.5 million events and 50,000 queries a second from the moment that the cluster was ready. Clients retried, and the nodes had no privilege.

| | without | with |
| --- | --- | --- |
| ready after, s | 7.3, 5.8, 6.3 | 22.4, 22.0, 23.2 |
| million events a second in the first 5 s | 0.04, 0.04, 0.03 | 0.44, 0.38, 0.43 |
| in the next 5 s | 0.35, 0.49, 0.54 | 1.29, 1.09, 1.31 |
| the largest lag, s | 21.5, 14.9, 15.3 | 7.3, 9.7, 7.4 |
| lag after 30 s | 20.5, 14.4, 13.9 | 2.2, 6.6, 0.2 |
| the queries' p99 is under 200 ms from second | 35, 30, 30 | 15, 20, 20 |

That version **missed** the goal of being fresh within 10 s: the best run was fresh after 27 s.

## Wrong guesses

- I expected the first seconds to run at nearly full speed. They run at a sixth of it. The likely cause, which is not profiled, is that
  the optimising compiler leaves out the branches that the scratch load never took, so the real load throws that code away. 8,000 logins and
  the first page faults of the store fall in the same seconds.
- The first version created its views while events flowed. Each view then had to catch up with cold code, and on a busy machine the time
  was over before the first query. The sources are now paused until the views exist.

## The compiler's options

On a busy machine, the optimising compilers of three nodes took 171 CPU seconds from their start to the end of one run, 149 with no
speculation on untaken branches, and 101 with less inlining. These are single runs of 5aa36a7b at the full load on the slower machine, whose
host was short of CPUs in the first and third:

| options | million events a second, first and second 5 s | largest lag, s | fresh after, s | CPU s per million, seconds 35 to 50 |
| --- | --- | --- | --- | --- |
| none | 0.18, 0.52 | 19.5 | never | 3.10 |
| less inlining | 0.56, 1.49 | 7.1 | 32 | 2.90 |
| less inlining, no speculation | 0.58, 1.52 | 10.4 | never | 2.76, in a backlog |
| **less inlining, heap touched at the start** | 0.76, 2.21 | 4.6 | 23 | 2.97 |
| none, again | 0.37, 1.53 | 6.8 | 26 | 3.01 |
| all three | 0.82, 2.07 | 4.9 | 23 | 3.19 |

The two runs without options differ more than any two options do, so this is thin evidence. The chosen pair was fresh after 23, 19 and 54 s in three
later runs. Turning speculation off did not help, which counts against the guess above. [A later comparison](main-job-cpu.md#options-of-the-jvm) found that less inlining
costs nothing once all code is compiled, and chose today's options.
