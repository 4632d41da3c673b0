# Watermarks

## The problem

Windows never closed, and no state could be freed while its totals were kept. The usual watermark would cure that, but it depends on
when records happen to be read. A backfill or a replay after a crash would then drop other events than the live view, and give another revenue.

## Which events are late

| Option | Verdict |
| --- | --- |
| Judge by the source's watermark, and record each of its steps | That is one entry for each partition and epoch, for as long as the log lasts. |
| Record the offsets of late events | It grows with them: 1% of the marketplace's orders are late. |
| Judge by the event's own partition, and record only what the log cannot tell | Chosen. |

The log cannot tell two things: that a quiet partition was overtaken, and that an event lay after the cluster's time. Each is recorded
only where it changed a verdict. The entries lie in the commit record, because a replay's reader cannot read shards. That is why they
are bounded, and why a view that needs a forgotten one is refused.

At first a view that began within the log had no watermark there, and counted first events that were late. The watermark at any offset
would take an entry for each run of late events. A few checkpoints for each partition would cost such a view a large share of the history that is left. So the source
keeps only the greatest distance from a late event back to the one that set its watermark, and the view reads that far before it counts.

The fault test once ended with few windows closed. The leader's clock was an hour slow, and the majority bounded the cluster's time only from
above, so all events lay in its future. Correcting the clocks in the test only hid that. The majority now bounds it from below too.

Lanes decode one partition side by side. Locking the partition for a whole poll would have made that serial, so slices draw tickets,
and only the judging is in order.

## When an operator may rely on it

Watermarks could flow through the operators, but input also waits in queues, in joins' backlogs and in views that are behind, in any
shard. Each would need to know its least time. All of them are counted in the commit record already, so a view's watermark rises only from a commit that
shows no such work. That costs two commits: under load the watermark trailed the clock by its delay and 0.33 to 0.41 s. It also means
that a view frees nothing while it is behind.

At first a view was readable while its watermark trailed its source's. That needed a special case in `wait_for_offset`, and a
replacement could briefly have shown fewer closed rows. Such a view now counts as bursting. We also first published a new view as soon as
it had the source's watermark. After a quick backfill that was itself two commits old, and one window of six had closed.

## Closing and freeing

One analysis serves both. For each source it finds the last event time that can change a row, from the row's own columns, and follows
that through projections, groups, joins and frames. Periods in a time zone are undone by the search that filters on `now()` use.

Timers for freeing would cost an ordered write for each key, and could not find the entries of large sets, whose tables are hashed. So
state is swept. In a profile of deduplication the scan took 12% of the CPU time, and the rest of the sweep, mostly deleting, 23%. At first a sweep went only as fast as its
shard was written. A closed window's set lies in a shard that gets no more writes, so distinct counts of 10 s at 60,000 events a second settled
at 414 MB. A sweep now also uses the first quarter of an epoch, which gave 72 to 174 MB.

These are CPU seconds for a first view over 12 million generated orders, on one node with 4 cores and 64 shards, beside other work. The views
ran in turn, and the range is that of three runs after one to warm up.

| View | CPU seconds |
| --- | --- |
| Sums by minute and country, without a watermark | 3.3 to 4.1 |
| With a watermark | 4.8 to 5.1 |
| Skipping late events | 5.3 to 5.4 |
| Emitting on close | 5.1 to 5.6 |
| By minute and seller, 3.3 million groups, skipping | 11.0 to 12.3 |
| Emitting on close, with each change of a group passing a queue | 32.9 to 35.2 |
| Emitting on close, with only new keys in the queue, as chosen | 24.7 to 27.4 |
| Deduplicating and keeping all state | 10.8 to 11.1 |
| Deduplicating and freeing | 21.3 to 22.2 |
