# The restart rule

**Problem.** Raft assumes that a voter keeps what it has synced. A voter that returns with an old copy of its disk has forgotten votes and
acknowledgements, and nothing on that disk shows it. In the [trial of Raft libraries](raft-library.md), one old disk made Ratis lose 39
committed records, three times out of three.

**Today.** No coordinator trusts its own disk when it starts. It stays out of Raft until all other voters have reported their logs, or until
a leader has committed a record that admits it. The price is that a cluster with one of three coordinators down stops committing if a second
one restarts.

## The rule

Every start is suspect. The voter runs no Raft at all. It collects the newest log and the highest term
that it can find, and is admitted by whichever proof comes first:

1. **All other voters have reported** their term and, if it is newer, their log, within one round of
   2 s. A committed record was on a majority of the disks, so it is in some report unless a majority
   of the disks is wrong. If a majority is visibly empty or damaged, the voter waits for an operator.
2. **A leader has committed a record that names this process**, and sends the state as of that record.
   The voter is silent, so the quorum did not include it. A deposed leader cannot commit the record.

A third proof serves only when [the voters change](changing-coordinators.md).

It then writes what it collected to a new file, and only then starts Raft from it.

| Hazard | Why it is closed |
| --- | --- |
| It voted in the term that it joins | It counts its vote in that term as spent. So the file need not say whom it voted for |
| It voted for a candidate of a later term | Proof 1: the candidate reports that term. Proof 2: the quorum holds a record that the candidate lacks, and refuses it |
| A vote reaches a candidate that has since restarted | A vote names the process that asked for it |
| The leader remembers a match index that the voter lost | The voter starts from a log at least as new as that leader's, so the index is true again |

## The options

| Option | Why not |
| --- | --- |
| Trust a disk that has the right ids and checksums | An old copy has them too |
| Rejoin under a new identity, through a membership change | Needs a quorum, so it cannot follow a power cut |
| Run Raft, but filter out its votes and acknowledgements | MicroRaft never moves back below a follower's match index, so an empty follower would stay empty |
| Proof 2 alone | After a power cut no quorum exists to commit the record. On Ratis nothing was committed in 15 s |
| Proof 1 alone | Five voters could not restart one while another is down |
| Reports from a majority instead of from all | Planted as a bug, it failed 228 of 1,000 seeds with three voters and 63 with five |

Our first plan used proof 1 only where no quorum exists. We let it run first: when the others
are all active it is as strong as proof 2, and it needs no leader and no record. The voter asks for
proof 2 after 200 ms.

## What it costs

- With one of three voters down, a restart of a second stops commits until the first is back.
  `ReplicatedLog.waitingFor` says so. `ReplicatedLog.proceedWithout` is the operator's override, and
  accepts the loss of records that only the named disks held. Starting the missing voter with an
  empty folder also ends the wait.
- A new cluster starts only when all of its voters run. A mark for "never started" would also be on
  an old copy of the disk.
- If a majority of the disks are old copies, nothing notices. That includes a single voter's disk.
  Damage to a file's last block looks like a torn write, and so counts as an old copy.

## How it is checked

`RandomFaultsTest` throws 60 faults at each seed: crashes, also in the middle of a write, power cuts,
pauses, one-way cuts, loss, reordering, slow, full and failing disks, and wiped, old and damaged disks
on a minority at a time. All voters must apply the same records in the same order, none may claim to
have caught up too early, and all must commit within 10 s of healing. 10,000 seeds each for one, three
and five voters passed, with 2.5 million records. The build runs 100.

Planted bugs, and how many of 1,000 seeds caught them:

| Bug | 3 voters | 5 voters |
| --- | --- | --- |
| No rule | 995 | 999 |
| Reports from a majority | 228 | 63 |
| A follower acknowledges before its sync | 36 | 12 |
| The leader counts its own copy before its sync | 30 | 0 |
| The leader admits without committing the record | 0 | 0 |

We expected random faults to find the last one, and they did not. `RestartRuleTest` stages the deposed
leader that it needs, and fails with that bug.
