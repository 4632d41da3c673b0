# The catalog stores each view's graph

**Problem.** The catalog held a view's plan, and every node compiled it at each start. Table numbers followed from the order of
compilation, so every choice of the compiler was a stored format. Eight choices were already gated by the view's layout version, and one
path compiled twice to guess the number of shards.

**Decision.** The gateway compiles a view once, and the catalog stores the graph. A graph records the optimizations that it was
compiled with. A replacement tries today's and then those, so a new optimization costs no old view its state.

| Question | Chosen | Not chosen, and not built |
| --- | --- | --- |
| Who compiles? | The gateway. It plans the reuse of state, whose positions must fit the stored graph. | The leader. It may run another release than the gateway, and its loop also drives epochs. |
| In what form? | The dataflow's own records, as CBOR that coordinators do not open. The schema test covers them. | Records in `plan`. Each of the 14 kinds of node would need a twin and a converter. |
| Ids, which the coordinators give out later? | A small map beside the bytes. | Rewriting the graph on the coordinators. |
| `ADD COLUMN`? | Edges are fitted to their inputs' present columns when the graph is read. | Compiling again. |
| Panes, paths into JSON, stages? | Worked out when the graph is read, since they change no state. | Storing them, which would keep improvements from old views. |
| The graphs of old views? | The shared compiler, held to the old results by `OldGraphsTest`. | A frozen copy of some 2,500 lines. A class is copied only once it has to change. |

**Numbers.** The stored backup with 52 views has a manifest of 131 kB, and 331 kB with graphs. Migrating it takes 0.6 s in a cold JVM. Reading a
graph took about 140 µs and compiling it 60 µs, in one rough run. That is paid when a query is planned, and not when it runs.

**Check.** For four stored backups, the tables, edges, placements and aggregates of 325 operators were compared with what release 0.3.0
compiles. All were the same.

**What failed.** The first migration applied each catalog's difference to the newest catalog before the migration. The later catalogs
so lost their graphs, the workers compiled those views as new ones, and a group of 0.1.0 came out as two rows. `StoredStateTest` found it.
Compiling in silence was the greater mistake, so a worker now refuses to run a view that has no graph.
