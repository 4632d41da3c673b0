# The main job after the first fixes of 0.6.0

Did stopping at bad events by default, the new states of sources, or the judge of rights cost the main job anything? a226870d2 ran in turn with f71901b58, on an idle machine of 32 AMD EPYC cores. The job keeps its sources' defaults, so it had `on_error = 'stop'` in the new build.

    bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 \
      --warmup 30 --seconds 20 --samples 0 --kafka-dir /dev/shm

| | Now | 0.6.0 |
| --- | --- | --- |
| CPU s per million events | 2.06, 1.97, 2.12 | 2.21, 2.03, 2.11 |
| Freshness p99, ms | 365, 364, 403 | 1,056, 362, 382 |
| Queries' p99, ms | 7.2, 8.5, 8.6 | 21.0, 6.9, 7.5 |
| Fresh after, s | 13, 9, 13 | 30, 7, 9 |

All answers were right, and all copies stayed in sync. The first run of 0.6.0 was still catching up. Against its other two, CPU time is the same, and queries' p99 may be up to a millisecond worse, which three short runs cannot settle.

A backlog in few partitions, where stopping at errors costs most, was not timed. Nor were the fixes that came after that commit.
