# A thousand workers on separate machines

**Question.** With their own caches, disks and links, do 1,000 workers hold 2.5 million events and 50,000 queries a second? If not, which of
[the five limits that we inferred from 200 nodes](many-nodes-on-few-cores.md#what-would-break-next-at-1000-workers) comes first?

The goals are a freshness p99 of 2 s and a point query p99 of 20 ms, with one machine slow, and commits that resume within 5 s when a machine is destroyed.

**Why one machine cannot tell.** Two hundred nodes already take 14 to 16 of its 32 cores for a fifth of the load. They share its caches and one disk, and have no network between them.

**The smallest cluster that can.** The goal names at least 100 machines, and ten small workers need two cores. That makes 200 cores, and about 32 more for the
coordinators, the gateways and the senders of queries.
