# What bounds a sink's backlog

**The problem.** Release 0.6.0 deleted a backlog as a side effect of its size. Testers lost committed changes that way with healthy brokers ([N7](bugs/N7-sink-that-waited-was-given-up.md)), and where the topic lacked only a few rows ([N8](bugs/N8-keyed-backlog-was-deleted.md)).

| Option | Verdict |
| --- | --- |
| Hold the sink's sources back | It loses nothing, but a dead consumer would make the stock stale. Not built. |
| Rewrite the stored epochs as one difference | It frees space, but needs space first, and moves the keys that positions in Kafka point to. Not built. |
| Leave the stored epochs, and add the further ones up | Chosen. Spans did that already for a relation that cannot be read, so no format changes. |

A keyed sink so stores at most `max_backlog` and a difference, which its relation's old and new rows bound. It folds when it passes `max_backlog`, when the backlogs that cannot be sent take [a sixteenth of the free space](bugs/R87-several-backlogs-fill-the-disk.md), or when it is slow and a disk's hog.
The fold ends once the sink has sent all before it. Only the leader's memory knows of a fold, so a new leader closes the span and opens another.

**What is still deleted.** An appending sink has nothing to add up. Its backlog goes once it is past `max_backlog` and has been unable to send for 30 s, which outlasts a broker's restart. So does any backlog that cannot be sent and is about to fill a disk.
Both are a `Stop` in the commit record. A sink that sends is never given up, not even if its backlog exceeds the free space, as it was before.

**Cost.** An appending sink that sends, but more slowly than its input grows, has no limit but the disk. Its sources are then slowed as those of any relation that fills a disk.
