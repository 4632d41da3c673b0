# What the fixes after release 0.4.0 cost

**Today** no cost to the main job stands out from the machine's noise, but a few percent of CPU time are not ruled out. Each bug's page has its costs in availability and formats.

The release and f7d45224 ran in turn on a virtual machine with 32 AMD EPYC cores and no other work:

```sh
bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 --warmup 40 --seconds 30 --samples 0 --kafka-dir /dev/shm
```

| Run | Build | CPU s for a million events | Freshness p99, ms | Query p99, ms | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 2.57 | 407 | 10.45 | 9.9 |
| 2 | f7d45224 | 2.27 | 291 | 7.08 | 1.3 |
| 3 | 0.4.0 | 2.18 | 290 | 6.35 | 1.8 |
| 4 | f7d45224 | 2.33 | 263 | 8.39 | 1.1 |
| 5 | 0.4.0 | 2.57 | 408 | 11.11 | 12.8 |
| 6 | f7d45224 | 2.65 | 395 | 10.03 | 7.1 |

Every run held the load, refused no query, and had only right answers and final tables. The medians favour the fixes, but only because the host disturbed two of the release's runs.
In the three quiet runs the fixes took 4 to 7% more CPU time, against a single run of the release.

**The upgrade takes a full stop.** The fixes change what decoders and the binder make of the same input, and several messages. Putting each behind the cluster version would have kept
the wrong code beside the right one.
