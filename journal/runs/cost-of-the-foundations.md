# What the foundations cost the main job

**The problem.** Stored graphs, logged changes of the catalog, the epoch's deadline, the memory pools, the rule for gaps and the stricter
decoders all touch the path of an event or a query. None was meant to change the main job's speed.

```sh
bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 --warmup 40 --seconds 20 --samples 0 --kafka-dir /dev/shm
```

The builds took turns on a virtual machine with 32 AMD EPYC cores that ran nothing else, with a new seed each time. Its host was shared.

| Run | Build | Events a second for each core | CPU seconds per million events | Freshness, p99 | Queries, p99 | CPUs' wait for the host |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | e16c34f8 | 278,139 | 3.28 | 2.9 s | 34 ms | 86 s |
| 2 | 523a7d4e | 313,491 | 2.74 | 475 ms | 6.9 ms | 0.5 s |
| 3 | e16c34f8 | 312,300 | 2.66 | 428 ms | 6.4 ms | 1.0 s |
| 4 | 523a7d4e | 77,827 | 8.32 | 76 s | 35 s | 1,687 s |
| 5 | e16c34f8 | 164,000 | 4.59 | 29 s | 361 ms | 701 s |
| 6 | 523a7d4e | 278,269 | 3.05 | 21 s | 86 ms | 555 s |

Every answer was right in all six. Only the two runs in which the host gave the machine its CPUs met the targets. They differ by 3%, and one
pair cannot tell that from noise. So a large cost is unlikely, and a small one is not ruled out.

**What the bad runs show.** With too little CPU, queries waited for up to 35 s and were not refused. That is the known issue B2, without any spike.

**A wrong guess.** We took a machine with no other work for a quiet one. Read the host's wait beside every figure.
