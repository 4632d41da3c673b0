# A deaf gateway, many pins and a full disk

**Problem.** Three things outside any view could stop all ingest or all commits: a gateway that can send but not receive, a client that
takes pins without end, and a full disk.

**Today.** Each has a bound. Workers stop keeping recent epochs for a deaf gateway after 4 s, at most 128 epochs can be pinned, and each
node keeps a reserve on its disk. An epoch may also write only [an eighth of the free space](#a-backlog-that-took-the-reserve). `BoundsTest`
holds each fault for minutes of simulated time.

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

### A backlog that took the reserve

`BoundsTest` then found a `DROP` that never committed. I suspected checkpoints, but a trace of each disk's files showed the log. A view
that was filling the disks had its source held. It stopped growing, so after 50 s it no longer counted as filling them and was let go.
Its whole backlog came at once: in two seconds the log grew by 2.9 MB, with 2.3 MB free and a reserve of 1 MB. Epochs were sized by
time, by memory and by the disk's free *share*, and never by what they write. The worker's limit in bytes counts rows on their way to
the shards, and this view's rows grew only after that.

Two more faults made it last. A store that reopens copies its last log file, for which there was no room, so it failed again. And
rebuilding its replicas elsewhere wrote segments until those stores failed too.

| option | verdict |
| --- | --- |
| Only the log may use the reserve | No use, since it was the log that took it. |
| Hold such a view's sources until space is freed | A view that grew once, as in its backfill, would stop its sources for good with a fifth of the disk free. |
| **An epoch may write an eighth of the free space** | Chosen. `DiskPacing` knows the bytes that an event cost in the last epoch. Under half free, a source that has waited starts with 16 events a lane, to measure that. Backfills from sources are paced in the same way. |
| **A hold lasts a minute** | Chosen too. Before, it ended whenever the hold itself had hidden the growth. |
| **A failed append leaves an empty last log file, and a segment that does not fit is refused** | Chosen as a second line. Reopening then needs no room, and the receiver stays in service. |

The scenario of that test was run on 8 seeds, with 7 amounts of room from none to 3 MB.

| build | runs that failed to drop the view and go on |
| --- | --- |
| Before | 16 of 56 |
| The second line alone | 7 of those 16 |
| All three | 0 of 56. Given 512 KB of room or more, the free space never fell below the reserve's size. |

The test in which only the view's own source waits failed on all 8 seeds before, and on none afterwards.

**Not met:** the cost of an event is an average from the past. An idle source that turns costly at once beside a busy, cheap one can
still overshoot, and so can a new view that loads stored tables. If the log does take a disk's last bytes, only more space helps.
