# One command creates, restarts and joins a node

**Problem.** A container has one fixed command. `--create-cluster` was needed at the first start and refused at the second. That was on purpose: left in a script, it would have turned a lost disk into a founder of a second cluster.

**Decision.** With the option and no log, a coordinator asks before it formats (`Founding`). Every connection between nodes already begins with what the caller knows of [its cluster's creation](../lib/runtime/src/main/java/io/tidemark/runtime/net/Creation.java), so there is no new message. The node joins with an empty disk, as it does without the option, if any caller knows a creation that

- has this node's number, so that it was a founder before,
- has other founders, or came from a backup, or
- has the numbers of a majority of the founders. Any cluster that has ever worked has those.

Otherwise it formats, once it has heard from all the coordinators and a second has passed. Two coordinators that lose their disks therefore wait for the operator, as before.

| Option | Verdict |
| --- | --- |
| Ignore the option on a folder with data, and format any empty one | A replaced disk draws a new number, and the others refuse it for good. Three replaced disks start a second cluster. |
| Format, and let the restart rule count a log that has never voted as lost | This was the first plan. It protects the log, but the new number is already drawn, so the node is still refused. |
| A job that creates the cluster once, as CockroachDB's `init` does | It is safe, but needs a second command and a Helm hook, which runs again at a reinstall. |
| Ask first | Chosen. |

**What is left.** If all coordinators lose their disks, only a worker knows better, and only if it calls within that second. The new cluster still waits for `--workers`, which the old workers refuse to be, so the chart sets that to all pods. If every disk is empty, nothing is left to protect.

**What it costs.** A leftover node of a deleted cluster now keeps its successor from being created, where it used to be refused. The log names it. A creation takes a second longer. The warm-up comes before the question, or a node that had missed another's greeting would wait for that one's warm-up and then run its own.

**Tests.** `ChartTest` renders the chart and runs its command on four loopback addresses: a first start, a restart of all, a lost disk at a new address, three lost disks, and their return. No container engine or Kubernetes was used.
