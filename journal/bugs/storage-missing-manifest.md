# A missing manifest made a node delete all its segments

**Found by** the review of 14958fd2, by reading.

**How it showed.** A store that started without its file `manifest` deleted every segment, and then its log. A damaged manifest
kept them. On a single node these are the only copy.

**Cause.** A missing manifest was read as an empty one, so all segments counted as left over from a crash.

**Fix.** The files are set aside as `*.lost` in both cases, until the cluster has committed without them. A second loss does not
overwrite the files of the first.

**Test.** `DurabilityTest.theFilesOfAMissingManifestStayAndServeOnceItIsBack`.

**Left.** Without a copy of the manifest nothing reads the files, since only the manifest says which shard a record of the log
belongs to.
