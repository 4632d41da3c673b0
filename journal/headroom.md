# Holding the room that freeing space takes

**Problem.** After another program had filled a disk, `DROP TABLE` freed nothing ([H26](bugs/H26-old-versions-fill-the-disk.md)), and commits used up the
reserve within two minutes ([B35](bugs/B35-commits-use-up-the-reserve.md)). Both have one cause. The log and dropped rows go only after a checkpoint, and the
room for it was free space that anyone could take.

**Today.** `MergeRoom` measures one round of checkpoints: what they add to the segments, and the most that one of them holds twice. Tables may not grow into
that, and `Headroom` holds it in a file which the node counts as free. So another program can only make the disk look smaller, down to a size at which the
store still works. The log may be no longer than the space that is spare, as long as a round fits.

| Option | Verdict |
| --- | --- |
| Hold the room in a file | Chosen. It changes no format and never touches stored rows. |
| Take a dropped table out of the log's and the segments' files, without a checkpoint | Not built. Restarts and transfers would have to skip deltas that patch the missing rows, and commits would still use up the reserve. |
| Stop committing at half of the reserve, except for DDL | Not built. Queries wait for an epoch, and the `DROP` would still free nothing. |
| A larger reserve | No fixed size is enough, since the need grows with the largest replica. |

| Reproduction, one run each | Before | After |
| --- | --- | --- |
| Deletes without a pause on a full disk of 128 MiB, then `DROP` | `40003` after 115 s | Dropped after the full 300 s |
| Dropping 30 MB beside 150 MB on a full disk | Over 20 MiB stay | None stay |

**Wrong guess.** Shortening the log only once nothing is spare was not enough. The file rounds its claim up, so a few bytes were spare, and a dropped
table stayed in a log that was under its least allowance.

**Cost.** The data folder is larger: by 186 MiB beside 277 MiB in the second reproduction, whose tables share a shard. On Linux the file is made by
`fallocate`, so nothing is written. Elsewhere, and on ZFS, it is filled with noise.
In one short run of the main job, at 60,000 events a second on nodes of 2 GiB, it grew from 40 to 65 MiB in six calls, beside 145 MiB of shards. The reserve's share of that
is 32 MiB, and none of its blocks was written. Its time, and its size at the full load, were not measured.

**Left.** A program that takes each byte as it is freed gets the headroom too, a step at a time. Only a quota or a file system of the node's own prevents that.
A file from an earlier release that the disk cannot hold twice has no room to hold.

**Test.** `FullDiskTest`. The other program in `BoundsTest.smallUpdatesLeaveAFullDiskEnoughOfItsReserveForADrop` now keeps filling until the reserve is opened,
since filling once no longer gets there. That case has a test of its own.
