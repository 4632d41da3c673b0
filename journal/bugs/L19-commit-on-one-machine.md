# L19: a commit was confirmed on one machine's disk

**Found by.** A tester of the operator's tools, and a tester of larger clusters.

**How it showed.** With two nodes on each of three hosts, one host was down or drained and one more worker stopped. Writes were still
confirmed, for some shards by two nodes of one host, and that host's disk took them along.

**Cause.** Every rule counted replicas: when commits wait, which replicas may be left out, which shards are rebuilt at once, and when a node
may stop.

**Fix.** The placement records each worker's machine, and all those rules ask `Redundancy.isMetBy`. Once every shard has been in sync on two
machines, no commit is made on fewer. A drain or removal that would leave one machine gets `55000`.

**Test.** `MachinesTest`.

**Cost.** Commits wait while only one machine runs, and for a rebuild where two replicas of one machine are all that a shard has left. The
placement has two new fields, which read as "no machines needed" in old logs until the first new generation.
