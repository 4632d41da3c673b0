# A deaf gateway, many pins and a full disk

**Problem.** Three things outside any view could stop all ingest or all commits: a gateway that can send but not receive, a client that
takes pins without end, and a full disk.

**Today.** Each has a bound. Workers stop keeping recent epochs for a deaf gateway after 4 s, at most 128 epochs can be pinned, and each
node keeps a reserve on its disk. `BoundsTest` holds each fault for minutes of simulated time.

## A gateway that sends but does not receive

Its heartbeats kept naming its last epoch as its floor, and the leader obeyed the lowest floor. Changes since the floor cannot leave
memory, so after two minutes ingest had fallen from 40,000 events a second to 314.

| option | verdict |
| --- | --- |
| Treat it as silent | A silent gateway may know epochs that it never reported, so the leader holds a dozen for it. A deaf one has said exactly which it knows. |
| Let the gateway notice that it hears nothing | That trusts the node that is in trouble, and misses a gateway that is merely stuck. |
| **The leader compares the floor with what it committed 4 s ago** | Chosen. The gateway's known epochs become holds, which is one pin. |

While a gateway is deaf the floor trails by those 4 s. I first let it trail by one second, thinking that a gateway which hears again starts
at the newest epoch. The fault checker showed otherwise: a confirmation that had been held up arrived after the cut, and a transaction
began on an epoch that was 2.1 s old and got `72000` in its second statement. A query waits at most 3 s for its confirmation, so 4 s leave
one for the heartbeat that names the epoch.

## Pins

Five pins a second made an event cost 2.8 times the CPU at 1,160 pins. `pin_epoch()` must return the epoch that its statement reads, so
pins cannot be rounded to a few shared epochs. They are capped where the leader admits them, and not in the log's state machine: a log
from before the cap has to replay with all the pins that it granted.

## A full disk

`DROP` frees space only after it commits, and a commit writes. Sources did slow down as the disk filled, but never to zero.

| option | verdict |
| --- | --- |
| Stop sources at some free space | Enough when a view fills the disk. No use when another program does. |
| Let the store delete something when it reopens after the failure | Every worker on that disk first leaves service for 3 s, and the coordinators' log gets nothing. |
| **A file of ballast under all of a node's files** | Chosen, together with the first. The write that finds the disk full deletes it and is repeated, so no role sees a failure. |

A failed fsync is still never repeated. Compaction was the second way to fill the disk: it now skips a checkpoint that does not fit.

Three nodes on one 400 MB file system took in 300,000 events a second until a view had filled it. Sources stopped with 9 MB free, and
epochs went on. Another program then took the rest. `DROP` returned in 0.14 s, and 10 s later the other view had caught up.

**Not met:** while the disk is full, all sources stop, also those of views that are small. Stopping only the view that grows needs the
disk's growth by relation, and the log is shared. A view that is about to fill the disk now [has its sources held
early](containing-failures.md#views-that-are-slow-or-fill-the-disk), but a disk that is really full still stops them all.
