# R22: a backup went on making points that needed a lost object

**Found by** a tester of the backups.

**How it showed.** One base was removed from the store. The backup stayed `running`, also through a restart, and none of its later points restored.

**Cause.** `BackupWriter` went on from the newest manifest's chains, and nothing ever looked at the objects again.

**Fix.** `BackupAudit` lists all that the newest point needs, at each opening and every 20 s, and reads 4 MiB of it back in turn. On a loss the
writer claims its prefix again, which gives each shard a new base. The manifest records the loss, so every leader shows it. This also covers a lost
or damaged manifest, which was a lead of the same tester.

**Options not taken.** A check at the opening alone misses a loss for as long as one leader lasts. Reading everything back in each pass costs three times
the state every 20 s. Keeping the pieces of 4,096 manifests would take over 100 MB of the leader's heap, so it keeps hashes of the names. A listing alone does
not prove a loss, and neither does a failed read of what the collector may have taken meanwhile.

A tester of the fix found that a turn of reading never ended with three workers, since it followed the newest point and they wrote faster. A turn now has a fixed end.

**Test.** `BackupSimulationTest.aBackupStartsAfreshOnceAnObjectIsLost`, `objectsAreReadBackAgainAndAgain` and `whatIsCollectedIsNoLoss`.
With their fixes taken out later, the first two failed. The third passed, since nothing is collected during a simulated pass, so `BackupAuditTest` now has that race.

**Cost.** Up to about 18 GB and 550,000 reads a day, and two or more listings every 20 s. Manifests gain a field.

## Older points, and what `running` says

`oldest_time` went on offering points that had lost an object. And a backup showed `running` with no point for any length of time, if bases were being uploaded, or if its store refused to give objects back.

**Fix.** Each pass also searches the next 128 manifests' older objects, and reads another 4 MiB of them back. It goes from the newest down, so that one find settles what a lifecycle
rule has deleted. Such a loss needs no new bases. The manifests note the first point after it, and the range that is shown begins there. A backup without a whole point of the last 10 s is `behind`.

**Test.** `BackupReportsTest`. Five of its cases failed without the fix, and the sixth guards against `behind` on a resting cluster.

**Cost.** Up to twice the reads, and a new state for programs that look at it.

## Failovers, and objects that were written again

The checks began again at each new leader, and even at each passing failure of the store, so they might never reach the oldest objects. Each manifest now says how far they have got.

A backup never writes an object after the manifest that names it. So one that a listing shows as newer is read at once, as is a manifest that is newer than the next. That finds what another program has cut or overwritten
within a pass. It goes by the store's clock alone, and proves nothing by itself, since a copy changes the times too.

**Test.** `BackupReportsTest.theChecksGoOn…` and `anObjectThatWasWrittenAgain…`.

**Cost.** Manifests gain a field. A listing of a folder asks for each file's time.

**What is left.** Only reading an object shows damage that leaves its time alone, so in a large backup that is found late, or not before the object has passed `keep`. Until it is read, a damaged object and a sound one give the same input: a listing with the same name, size and time.
Reading all of the newest point each hour
would still leave an hour, and cost up to 72 times the state in downloads each day. The loss of an old object can take a nineteenth of `keep` to show.
