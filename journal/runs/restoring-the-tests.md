# Restoring the tests

**Problem.** Several tests had been made smaller or had lost checks, six fixes had no test, and some tests depended on the wall clock.

**Today.** The tests below are back at their full strength, with two exceptions. None of them found a wrong answer or lost data.

## Restored

The times before are from a full run on 32 CPUs. Those after are single runs on three CPUs of a busy machine, so they are not like for like.

| Test | What is back | Before | After |
| --- | --- | --- | --- |
| `LargeWritesTest` | 600,000 rows into five indexes, and 100,000 rows that a view turns into 800 MB. The latter takes 88 s alone. | 39 s | 209 s |
| `BurstLimitsTest` | The full size of all inputs but the hop's. The expiry waits for 55 s. | 47 s | 157 s |
| `InterruptionsTest` | Pins, DDL, replacements, new partitions and the audit of every epoch. | 55 s | 173 s |
| `PathsTest` | 100 shapes, and one decoder that meets them all in damaged events. | 1.3 s | 8.8 s |

The cases of `InterruptionsTest` now run side by side, so on a large machine the class takes as long as its rolling restart. It expected
seven partitions. Now the workers must read at least those that have offsets, and exactly those of the logs once the clients stop.

## Not restored

- **The hop of `BurstLimitsTest`** stays at 20,000 events. With 200,000 it ran out of its minute on three CPUs that a simulation shared.
  Alone on them it gave the right answer in 51 s. `-DhopEvents=200000` runs it.
- **The fast path's share in `PathsTest`.** With one decoder and only damaged runs, all values agree, but 1,493 of 128,000 events take the
  fast path, where the test once asked for a quarter. A clean first run for each shape raised that only to 10,732. The learner takes the
  longest event that it missed as its model, and that is probably a damaged one. This costs only speed. A quarter is still required of a new
  decoder for each shape.

## New

Each was seen to fail with its fix undone.

| Fix | Test |
| --- | --- |
| 6d430aec: a transaction that recovery has given up gets `57P03` | `WriteSequencerTest` and `StagedWritesTest`, one for each place |
| [The parent of a folder that another process made, `cluster.json`, and credentials](../fsync.md) | `PowerCutTest` |
| [A backup's manifest after its shards, and the backup's own folder](../fsync.md) | `BackupFolderTest` |

The last two give the real code paths of a file system that passes everything on and notes each sync. From those notes `PowerCutFiles`
works out what the manual guarantees after a power cut.

## Chance failures

| Test | Cause | Now |
| --- | --- | --- |
| `LargeWritesTest` | A `DELETE` could end before another view had changed three times. | A far longer one is cancelled after five changes, and must still be running then. |
| `CutOffWorkerTest` | The leader was read once, right after the view was fresh. An error also passed for another leader. | Both are awaited together, within the same limit, and there must be exactly one other leader. |
| `SubscriptionsTest` | A timeout of 3 s ended psql, whether or not its rows had come. | The lines are read while psql runs. The timeout has a check of its own. |
| `KafkaLogTest` | After `PAUSE` it slept for a second or not at all, so a slow worker could still fetch. | It also waits for a write that every worker commits after the pause. |

These causes come from reading the tests. None of the failures was seen to happen. The new check of the `DELETE` fails once both the limit
on rows and the limit on time are taken from a scan inside an epoch. With only the first gone, the second still moves the scan out.

These remain as they were:

- The idle transaction of `SessionsTest`. Its timer runs on the connection's own loop and not during a statement, and I found no race.
- The count above the average in `BurstLimitsTest`. A machine that stalls may answer `57P03`, but to allow that would remove what it checks.
- `FaultsUnderLoadTest`, and `KafkaLimitsTest` with the users of `Bystander`. Time limits are what they check.

`BoundsTest` checks freshness until the hold of a view that fills the disk ends. Just then the other view is about 2.05 s stale, where 2 s are
promised. That is part of B4.

## Two failures on overloaded processors

`unread-upserts-are-stale.case` once got an answer where it expects `57P03`. Its topic had been seen empty less than a second before, so the
answer was within the limit and the case was wrong. It now sends its event first, and waits until the source has seen it. A reviewer who had
not written the change showed that a first repair only narrowed the race, and proposed this one.

`SubscriptionsTest.streamsStayExactWhileNodesDie` failed twice on processors that other tests shared. Its subscribers read nothing during a
restart, and one that takes over 30 s rightly cuts them off. The test is unchanged.

## A race in `SubscribeTest`

`aSlowSubscriberIsCutOffAndTheOthersGoOn` once counted two held epochs in CI, where it expects one. A feed sent a commit, and only then let go of the
epoch before it. With a pause of 20 ms between the two, the test failed at once. The feed now lets go first, and the unchanged test passes with that
pause too. I had also suspected a leak from an abandoned reading, but a reading holds no epoch.

## A wrong test of costly feeds

`feedsThatBecomeTooCostlyAreRefusedSoThatOthersGoOn` timed out in CI. It took for granted that the 151st of 200 feeds is refused. But the feeds' patience began as each subscribed, so after a slow start
they ran out of it one by one, and that feed could get its turn and go on. With 35 ms more for each subscriber, the test failed in the same way. With 70 ms, its neighbour lost four cheap feeds too.
The gateway was right in both cases. I had first suspected a joiner that misses its round.

Both tests are now in `CostlyFeedsTest`, with the same feeds and scans, on a clock that only the scans move. The first now demands that all of the last 50 are refused and over 100 go on, where it asked for one and five.

The runner planned by average loads alone, and reached 125 on 32 cores. It now also waits while the running jobs fill their CPUs. That mends no test.

## `ManySmallPartsTest` on full processors

`aWriteUnderManyViews` once passed its limit of 600 s in CI, at a load of 125 on 32 cores. Alone it took 184 s, and some 560 s of CPU time. It first got the tag `timed`, so that other tests did not share its CPUs.
That was no fix, and the tag is gone again. [The cause](../bugs/checkpoints-of-many-small-tables.md) was a checkpoint that forced hundreds of full collections.

## The earlier testers' reproductions

All 367 ran once more, which took several commits from 9f520995 to cde8b76e. So most did not run on the final code. 356 held, and these did not:

| Reproductions | Why |
| --- | --- |
| Five of sources, and one of upgrades | They meet a right refusal, as they did under 0.4.0. |
| `transaction-fence-is-taken-for-compaction` | Its imitation of Redpanda gives no sign of being one, so the source stops, as [K45's fix](../bugs/K45-loss-passes-for-a-fence.md) intends. `UnusualBrokersTest.onlyRedpandaHasFences` stands in. |
| `pins-between-ddl-kill-coordinators`, `replace-planning-stalls-gateway` | Their views get `54000` from [R47's guard](../bugs/R47-many-small-views-fill-the-heap.md). The first holds with 120 views. The second was not tried with more memory. |
| `large-write-makes-other-views-stale` | A `TRUNCATE` left a view 4.1 s stale, which is [what is left of R37](../bugs/R37-truncate-stalls-epochs.md). |
| `client-foreign-data-wrapper` | It asks for a search path that Tidemark does not offer, and gets `0A000`. |

`updates-kill-checkpoint` counts as held. It confirmed no update while two clusters shared three CPUs, and nine when it had them alone.
