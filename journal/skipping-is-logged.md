# Skipping is logged

## The problem

A store had three kinds of failure: passing, a refusal and a loss. A loss meant missing, damaged, too large, unsupported or expired, and a missing bucket or an unmounted folder gave one too. Callers went on at a loss: a replay skipped the file, and a backup began anew. See [N28](bugs/N28-files-left-out-in-silence.md), [N5](bugs/N5-replacement-through-a-view-without-a-file.md) and [N101](bugs/N101-backup-below-an-unmounted-folder.md).

## The kinds

| Kind | Who makes it | What it says |
| --- | --- | --- |
| Gone | Only a store, for one name | The store is there, and lacks this object. In S3 that is `NoSuchKey`. |
| Vacant | A folder that is missing or empty | Nothing about any object. It may be new, or not mounted. |
| Unreadable | Anybody | Damaged, changed, too large or unsupported |

Only a logged fact tells a new folder from an unmounted one. A store that remembered having seen files was the first idea. It would forget at a restart, and would refuse a folder that was emptied on purpose.

## Who may skip

| Option | Why not, or why |
| --- | --- |
| A replay skips only what is gone | A folder can be swapped for a moment, and later builds would still not know what the view lacks. |
| It skips, and reports that with the epoch | Each reader would decide for itself, on one node's view of the store. |
| **The leader takes the missing files from a whole listing, and logs them as the view's gaps before it starts** | Chosen. Readers go by the catalog, and fail at anything else. |

A build with gaps starts an epoch or two later, once its catalog has them. Gaps are stretches of offsets, so files that expire oldest first take one for each partition. They end at what the source has committed, since the view gets all later rows from the live reader.

`StoreFailuresTest` fails each call of a store in turn, with each kind, under a look, a live reader and a replay. `ArchiveFileTest` does so under an archive's reader.

A file that goes during the build fails it. Adding to the gaps meanwhile was considered. But the leader cannot know how much of the file the open epochs have read, and a gap that is too large would later let a replacement drop rows.
