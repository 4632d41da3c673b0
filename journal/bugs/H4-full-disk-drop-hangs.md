# H4: on a full disk DROP hung and freed nothing

**Found by** the review of 14958fd2.

**How it showed.** A sudden run of costly events filled a small disk to the last byte. `DROP` then got `40003`, and writes hung.

**Cause.** Several things spent the reserve:

- The log wrote epochs of any size into it.
- Unread events kept the cluster from resting, although none could be read. Twelve empty epochs a second took 20 kB.
- An eviction checked no room, and a checkpoint that overran its estimate failed the store.
- Checkpoints of live rows took the room for the tiny ones that free the log after a `DROP`. Logging the tail of a stuck replica
  again checked no room.
- Opening the store copied a last log file that could be larger than the reserve.

**Fix.** A large write to the log must leave half of the reserve, or else the store fails without making it and the epoch rolls
back. The cluster rests while a disk is full. Evictions wait for room, and a checkpoint that runs short is given up. Log files
stay under a quarter of the reserve. The reserve is at least 4 MiB, and only tiny checkpoints may take more than half of it.

**Test.** `FullDiskTest`, and `BoundsTest.eventsThatWaitForAFullDiskDoNotSpendItsReserveOnEmptyEpochs`.

**Tried in vain.** Keeping half of the reserve was not enough by itself: empty epochs used up the other half in 30 s. With rest
added, `DROP` returned but in one run of two freed nothing, for lack of room for 256 tiny segments.

**Left.** If the log holds more live rows than the disk can take a second time, it cannot be trimmed. Resting epochs then still
take some megabytes of the reserve a day, and more while queries keep waking the cluster.

**Cost.** More and smaller log files on nodes of under 16 GiB.
