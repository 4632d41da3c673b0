# Many machines

The code after release 0.5.0 had never run on more than one machine. [Sixteen nodes](sixteen-nodes.md) left three questions.

| Question | Why one machine cannot tell | The smallest cluster |
| --- | --- | --- |
| Do 64 workers give 70% of the rate for each core of four? | They need 128 cores, and the loss is the wait for the slowest machine. Sixteen already showed 91%. | 64 machines of 2 cores, and one for the coordinators and the benchmark |
| Do 1,000 small workers stay within 2 s and 20 ms while a machine stutters, and is only that one left out? | Two hundred fill its cores, and all share one host's stops. | First 160 workers on 16 of those 64 machines. Then 100 machines, 3 coordinators, 2 serving nodes and 3 senders. |
| Does ten times the load fit 128 cores? | A quarter of it fills the machine. | 16 machines of 8 cores, and senders |

After the third run of 1,000, one question was added: does bounding an epoch by the fullest shard keep the views from being suspended in a backlog? Only about 200 readers can overrun one shard, so it takes the same 100 machines.
