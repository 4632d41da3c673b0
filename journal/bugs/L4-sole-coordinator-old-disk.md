# L4: a sole coordinator with an old disk turned epochs back

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** In a cluster of two nodes, or one grown from one node, the first node returned with an old copy of its folder. It served
1 of 21 rows and confirmed a new write, and the node with the good data halted.

**Cause.** Coordinators vouched only for each other, so a sole one vouched for itself.

**Fix.** Each worker reports a `KnownHistory`: the newest generation that it entered, and an epoch that it knows to be committed.
`HistoryCheck` keeps a coordinator from answering or leading until workers have agreed with its log. A sole coordinator needs enough of them
that some shard could not have committed without one, not counting its own. A leader that hears a worker ahead of its log records that, and
all coordinators stop serving ([L5](L5-mixed-histories.md)). Where the old disk knows of no other node, the options do: `cluster up`
rewrites them when a cluster grows, a log of the first era waits if `--coordinators` names others, and a log with one worker waits for a
second if `--workers` is higher.

A restarted worker knew only its head less three epochs, so a disk that lacked only the last three commits still passed once all nodes had
restarted. Now the workers note each commit in a file, and `Announcer` tells gateways of an epoch only when, for
every shard, enough of them have.

**Test.** `OldDisksTest`, and `RestartRuleTest.aSoleVoterWithAnOldDiskWaitsForTheVotersThatItsOptionsName`.

**Tried in vain.** I expected the store to keep the last committed epoch, but it keeps only its horizon. Rolling forward to what the workers
hold is no way out either: the offsets are only in the lost record.

**What is left.** A node whose disk and options both predate the growth serves until another node reaches it. So do several, if their log gives no newer node a replica.
Two situations give these nodes the same input:

1. The cluster was stopped, and is started again. It must serve.
2. It was stopped and copied, went on with further nodes, and the copies are started while those are down. It must not.

The bytes and the options are the same, and nobody calls. Only a witness outside could tell. A continuous backup is one, if the old catalog has it and it has uploaded since. That was not built:
it leaves the case above as it is, and every start would have to wait for the object store.

**Cost.** A sole coordinator that restarts serves nothing until the other workers are back, if only with empty folders. Any other waits for
one worker. With several workers, each commit is served only after a small file has been replaced, which takes two fsyncs.
