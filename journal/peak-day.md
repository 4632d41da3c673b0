# The peak day

**Problem.** Features that pass their own tests break where they meet. `bench peak-day` runs them all at once, and had never run at full size.

## The run at full size

[Performance](../docs/performance.md#the-peak-day) has the setting. The engine never kept up. These were its busiest threads, in cores:

| Threads | Before any phase | Pin, COPY and restart | Spike | The main job alone, on three nodes |
| --- | --- | --- | --- | --- |
| Lanes | 8.1 | 6.3 | 2.8 | 2.7 |
| Gateways, and their reads from other nodes | 4.8 | 5.0 | 9.3 | 1.6 |
| Backup | 1.7 | 0.7 | | 0.4 |
| Compaction | 1.2 | 1.9 | | 0.3 |

The lanes took those 8.1 cores while the main job advanced at a third of its rate.

- **`critical` does not rank sources (B42).** It keeps a view from being left behind by the other readers of its source. The fraud rules have a source of their own, and a lane
  shares its budget among all sources alike. Letting critical views' sources go first would leave the others to Kafka's retention, and it was [built only after this run](critical-sources.md).
- **A fourth node seems dear.** With three, every gateway has every shard. With four, a quarter of the reads cross the network. The dashboards' queries are in the same figure, and were not measured apart.
- **The disks** held 13 GiB after 45 s, 28 GiB when the pin began after 135 s, and 55 GiB after 300 s. The backup took about 20 GiB more.
- The replacement ended after 70 s. The COPY lost its gateway to the kill, and its second try got `53000` once the disk was nearly full. The rolling restart did not end within five minutes. No backfill of the hopeless view ended in time.

## A benchmark that survives its subject

A long run is worth most when the engine fails it, so the figures must not depend on the checks.

| What went wrong, or would have | Remedy |
| --- | --- |
| Kafka deleted events that a slow source had not read, and it stopped. Keeping all would fill the disk. | Retention follows the readers, and the load ends before space does. |
| One failed or endless check lost the whole report. | Each step has a time limit and a verdict of its own. |
| The fraud rules' model would replay 1.35 billion orders on one thread. | Partitions are generated side by side, and then each rule has a thread. |
| An interrupted rolling restart left outdated process ids, which passed for deaths. | They are read again after a failure too. |

A restored cluster reads on at once, so no client can hold the restored epoch itself. The drill checks the first epoch that answers against its offsets. The tables have no writer by then, so they show the restored epoch.
