# Changing the coordinators

**Problem.** The coordinators, which are the voters of the Raft log, were fixed when a cluster was created, and an operator must be able to
replace them. Two safety rules assume a fixed set. The [restart rule](restart-rule.md) admits a voter once *all others* have reported, and a
disk that is an old copy has an old idea of who those are. [Epochs rise](rising-epochs.md) because any two majorities of coordinators meet,
and majorities of two different sets need not.

**Today.** One entry ends the log's *era*. The new coordinators then start a Raft group of their own from the state at that entry. Any set
can follow any other in one step, and both rules hold within each era.

## Options

| Option | The restart rule | Rising epochs | Replacing one of three |
| --- | --- | --- | --- |
| MicroRaft's changes, one voter at a time | The voters are whatever the newest *uncommitted* entry says, so a survey would have to chase sets that may yet be overwritten | A gateway that is two changes behind has a majority that meets no current one | Three changes: learner, voter, removal |
| Joint consensus | The same | Gateways would ask two majorities | MicroRaft does not have it |
| **Eras**: an entry ends the log, and the new voters start a Raft group of their own from the state at that entry | Unchanged within each era | One more rule, below | One step, to any set |

Only eras were built; the other rows are reasoning. The library's membership code is never run.

## How an era ends

1. The leader waits until every new voter has a log file and has named its process. It lets its epochs
   commit, and appends the end, with those names.
2. A voter that has the end in its log, committed or not, stops confirming epochs *before it
   acknowledges the entry*. So once the end is committed, no majority of the old era answers.
3. Whoever applies the end leaves the era at once, and sends nothing more in it. It answers any later
   message of that era with the new one, founding state included.
4. Answers to gateways name their era, and a round counts only one era's.

An old disk starts in an old era. The entry that ended that era is on a majority of its disks, so the
restart rule finds it like any other committed record.

## What the first sketch got wrong

- **A new era would have needed all its voters**, as a new cluster does, because a voter cannot tell its
  first start in an era from a start with an old disk. One death at the wrong moment would then stop
  the cluster. A process that the end names was alive before the era, so it is admitted at once, and a
  majority of such processes is enough.
- **Falling silent when the end is applied** is too late: followers learn of a commit after the leader,
  or never. `testing/spin/eras.pml` has that counterexample.
- **Naming the new voters without the founding state.** If only a retired voter had it, the new ones
  would have reported empty logs to each other and begun from nothing.
- **Letting the library run on after the end.** It could take a snapshot past the end and send it to a
  follower, which would then never apply the end.
- **Writing a log file on every node that might become a voter.** A wiped voter would then look intact,
  and a majority of lost disks would go unnoticed. Only a leader's request makes the file.

## Handing over the lead

MicroRaft's own transfer refuses appends while it lasts and does not say when it fails, which breaks
the log's promise that a leader loses no record. The leader sends the library's invitation itself, every
40 ms, and keeps no state. If it still leads after 0.7 s, epochs go on.

## How it is checked

`RandomFaultsTest` changes among three and five of seven nodes, and invites leaders, amid all its other
faults. It also checks after every step that no majority vouches for an era that is over. The cluster's
simulation has changes of coordinators, drains, removals and orderly stops among its faults. Spin covers
rising epochs across one change; the restart rule across eras is covered by simulation only.
