# B8: a drained node got replicas again

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** Of four workers one was drained and one killed. The drained one was filled again, although two others could commit.

**Cause.** Drained workers were used whenever fewer than three others ran.

**Fix.** They are used only if the others cannot commit.

**Test.** `MachinesTest.aDrainedWorkerGetsReplicasAgainOnlyIfCommitsNeedIt`.

**What is left.** Nothing. The row's other half was a `RESUME` that succeeded for a source which stopped again at once, because its trial read one
event in all. It now reads the next record of each partition, which was checked with the reproduction.
