# H26: old versions filled the disk for good

**Found by** a tester of the operator's tools.

**How it showed.** Short UPDATEs of a table on 40% of the disk filled it to the last byte, and the store failed. After pins had
filled the disk, releasing them freed nothing.

**Cause.** Old versions went only when a replica was merged whole, which needs room for its live rows, and nothing kept that room.
Beyond about 47% of the disk there is none, so a dropped table's rows stayed too. An UPDATE was never refused, since it did not
count as growth.

**Fix.** A segment now lies in files of a 64th of the disk. When a whole merge does not fit, `Sifter` takes them through a `Sieve`
one by one. That leaves out dropped tables, versions that newer segments hide from every kept epoch, and deletions that hide
nothing. Each step is a change of the manifest, and the stack reads the same before and after it. `MergeRoom` keeps the room for one
file and for a checkpoint of the log. A full disk refuses an UPDATE that stores over 16 KiB.

**Test.** `LargeReplicaTest`, with pins and power cuts. `RandomHistoryTest` also passed 50 seeds in a build that was patched to sift
all the time, in files of 3 kB. That run found a round which never ended while checkpoints kept adding segments.

**Tried in vain.** Keeping the room for a whole merge helped only up to 47%, and a tester showed that one dip below it let refused
writes fill the disk. Refusing every UPDATE on a full disk failed the simulation, which expects small ones to go on.

**Left.** Sifting needs a spilled replica, and room for what stays of one file. A replica that was resident when another program
filled the disk can get no checkpoint at all, since it has kept no tombstones. An earlier release's segment is one file until it is
next merged or sifted. Punching holes would help with both, but restarts and transfers would have to skip them.

**Second fix.** The store now holds [that room](../headroom.md) against other programs.

**Cost.** The later files of a segment have a new version of the directory. A round reads the whole replica twice, and is due once
old versions take a quarter of the free space. Larger UPDATEs on a full disk are refused.

**A script for what is left.** Beside a program that appends in an endless loop, a client's seventh `DELETE` failed, and `DROP TABLE` got `40003`. When the program stopped at the full disk, the `DROP` freed 25 of 29 MiB.
The node frees a piece of its headroom and then writes, and the other program comes between. Only writing into blocks that the node already owns would prevent that, for logs, segments and manifests alike. That was not tried.

**Smaller steps, tried in vain.** We had the headroom give way in a 1,024th of the reserve in place of an eighth, so that each lost race costs less. In one run, 58 deletes passed, and `DROP TABLE` still got `40003`.
The other program keeps winning races, so this only delays the end. The change was not kept.
