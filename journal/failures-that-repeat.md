# A failure that repeats always removes something

**The problem.** Setting a view aside worked only if the exception had been wrapped with its culprit, and the leader had a branch for that kind of
relation. Any other failure was retried for ever ([N53](bugs/N53-index-then-add-column.md), [N54](bugs/N54-stopped-source-ends-commits.md)). On the leader, a connector's exception ended each coordinator in turn ([N95](bugs/N95-copied-source-kills-leaders.md)).

| Option | Why, or why not |
| --- | --- |
| Wrap each place that can throw | Done for the making of a lane's dataflow. It never covers the next place. |
| Suspend suspects by halves | A suspended sink or index loses what it had, on a guess. |
| **Halt them by halves** | Chosen. A halt keeps all state, so a wrong guess costs seconds. |

Workers report every failure, stack overflows too. The first without a culprit is only retried. Then builds fail, and `CulpritSearch` halts a prefix of the relations: a longer
one after a failure, and a shorter one after a second of commits. Among 41 relations, no more than nine generations in a row fail. A failure of `rejected_events` takes the same way, and so
does one in the writes, the seal or the flush. What fails even while it is halted is left out of the dataflow until its next try.

Halting a view also halts its sources, so the search may name a view whose source is at fault. The effect is the same. Reads of a halted relation are refused during the search.

On the leader, catching the exception at the top of the loop would leave half-made plans behind, and there are several tops. A proxy notes it instead and lets stand-ins answer. The epochs that
a stand-in may have touched roll back. A first version dropped their commit in the leader, after which the builds would still have acted on it.
