# Serving nodes

**Problem.** Queries ran on the workers' CPUs and kept versions in their stores. A tenfold spike left the tables 3.8 to 11 s stale.

**Decision.** A serving node is a gateway with a store of its own. The options below were weighed by reading, and only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where is it recorded? | Nowhere. It sends a gateway's heartbeat and no worker's status, and its store has another folder. | A third list in the placement. Each rule of recovery would have to remember to leave it out. |
| When does it get deltas? | A follower passes them on as they arrive, so they are applied while the commit is under way. | Fetching what has committed needs no rollback, but each epoch's first queries would wait for a fetch and an apply. |
| What bounds a slow one? | A window of bytes. The rest is dropped, and an ordinary transfer fills the gap. | The network's queue, which holds 256 MiB from the dataflow's pool. |
| Who takes private state out? | The node, before it logs a delta. Reads of such a table fail. | The follower. That saves bytes, but the pipeline would parse each delta again. |
| Who keeps its holds? | The node. Imports spare them, a replaced replica stays while it is read, and drops wait. | The workers, which would keep a dead node's epochs for 12 minutes. The price is that an old transaction cannot pin its epoch. |

**Several nodes do not share one copy.** A node's holds would then lie on its peers. One that restarts with an empty disk could get those epochs from
nowhere, and a transaction on a healthy node would lose its epoch. So a shared copy needs either holds on the workers or a weaker promise.

## Runs

The target is that a tenfold spike moves the lag by under a tenth. The figure is the mean of each second's worst lag, over 10 s before the spike and its 60 s.
All answers were right in every run.

| Run | Lag | Answered a second | p99 from when due |
| --- | --- | --- | --- |
| Small, once | 176 to 154 ms | 39,851 of 40,000 | 25 ms |
| Standard load, 1 | 226 to **5,052 ms** | 275,416 of 300,000 | 8.0 s |
| Standard load, 2 | 244 to **7,075 ms** | 289,443 | 7.0 s |
| Standard load, 3 | 241 to **5,751 ms** | 255,046 | 10.0 s |

    bin/tidemark bench overload spike --generator --nodes 1 --rate 200000 --keys 2000000 --engine-cores 1 \
        --serving 1 --serving-cores 2 --memory 3g --connections 400 --warmup 25 --samples 0
    bin/tidemark bench overload spike --rate 1500000 --engine-cores 8 --serving 2 --serving-cores 10 --memory 8g \
        --connections 4800 --warmup 40 --samples 0 --kafka-dir /dev/shm

The small run was on a busy machine, and the others on 32 quiet cores, at 979be956.

**The standard load missed the target, and does not show whether the engine would meet it.** The producer fell behind. It and the broker run in the
idle class behind the senders of queries, on the same 14 CPUs. Half a minute into the spike the lag was 3,873, 6,064 and 4,169 ms, of which the
producer's was 3,625, 5,965 and 4,070 ms. The workers then got only about a million events a second. Measure again with `--generator`, or with the load on other machines.

Before the spike, all five nodes took 6.9 to 7.3 cores, and queries had a p99 of 6.2 ms. What one copy costs, and what the filter saves, was not measured.

**What failed.** At first any follower that was in sync could feed a shard. One that is being moved stops getting deltas as soon as the leader hears of the new
placement, which may be before the serving node has asked another. Now a feeder must also still be assigned, so it is changed while both get the deltas.
