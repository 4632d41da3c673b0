# Reading fsync and rename against the manual

**Problem.** Confirmed data must survive a power cut. A simulated disk tests only the rules that its author knew, and several commands write
files without going through it.

**Today.** Every write that must last follows the manual pages: a new or renamed file counts only once its folder is synced, and a failed
fsync is never repeated. To establish that, I read each such write against `fsync(2)`, `rename(2)` and `close(2)` of Linux man-pages 6.03.
The store held, and five mistakes outside it were fixed. I checked the fixes to `backup` and `credentials` with `strace`.

## What held

| Rule | How the store keeps it |
| --- | --- |
| `fdatasync` saves a file's size, but not its name. | The log syncs its folder after each new file. The manifest syncs it before and after its rename. |
| A write-back error is reported once, and the pages may then count as clean. | A failure lasts until the store is reopened, which copies the last log file. The coordinators' log is rewritten. |
| Errors go to the descriptors that were open when they happened. | A segment is synced through a second descriptor, which is opened before the first is closed. |
| Deletions may be undone by a power cut. | Segments that no manifest names are deleted at the next start, and old log records lie before each replica's position. |
| Closing any descriptor of a file drops the process's lock on it. | A data folder's lock file is opened only once. |

## What did not

All five were outside the simulated disk, and all broke one rule: a name is durable only once its folder is synced. They are fixed in a42a4ce.

| Mismatch | What a power cut could have lost |
| --- | --- |
| A folder's parent was synced only by the process that made the folder. | A whole data folder that `cluster up`, an operator or a killed node had just made. |
| `cluster.json` was renamed without a sync of its folder. | The cluster's description. |
| A backup's folder was synced only after its manifest was written in place. | A shard's file, in a backup that looked complete. |
| A backup's own folder was never synced into its parent. | A backup that had been reported as done. |
| Credentials were never synced. | Keys, and the verifier of a password that is shown once. |

None was seen to happen: on ext4 almost any later fsync hides the mistake. So [their tests](runs/restoring-the-tests.md#new) follow each sync instead.
