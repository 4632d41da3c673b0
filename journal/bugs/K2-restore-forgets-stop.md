# K2: a restore forgot that a source was stopped

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** An upsert source had stopped for a missed delete. In the restored cluster it ran, with the deleted key.

**Cause.** A backup has an epoch's record and catalog, and stops were in neither.

**Fix.** An epoch's record has the stops as of the moment when it was planned. The rest of the coordinators' state was checked too:
suspended views and gaps are in the catalog, and membership, receipts and pins belong to the old cluster. The restore also drops the offsets
of sources that it does not have, which `tidemark.source_offsets` failed on (part of B17).

**Test.** `RestoreTest.aStoppedSourceStaysStoppedAlthoughNothingShowsWhyAnyMore`.

**What is left.** Backups of earlier releases do not have the stops.

**Cost.** While a source is stopped, each commit record repeats its reason.
