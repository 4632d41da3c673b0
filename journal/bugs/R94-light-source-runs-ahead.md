# R94: a light source ran far ahead of the heavy one that it met

**Found by** a tester who checked clients' records against the promises, on 39abd57c. Release 0.4.0 has it too.

**How it showed.** After a 30 s pause of all nodes, or a `RESUME` over backdated records, sales ran up to 39 s ahead of stock. A critical view showed items sold before their delivery.

**Causes.**

- An epoch that was planned while all sources kept up had no limit, however long it stayed open.
- The leader believed "nothing unread" from a report of any age, and from a reader that had not heard from its broker.
- A reader that had yet to open was taken to stand at the wall time of its last commit, which says nothing about record times.
- The window doubled over a quiet stretch, and then spanned the whole busy one behind it.

**Fix.** Sources that meet get a `ReadingPermit` beside their horizon.

- Where there is no horizon, it expires after a second, or two with groups of workers. `PlanAge` measures that without comparing wall clocks. A running worker renews it through a rest.
- `ReaderReports` believes "nothing unread" only where the log's ends bear it out. A source in doubt stops the others, for at most 3 s. So does one that fell silent with its whole group and is not back yet.
- Each reader tells from its fetched batches up to which time it has about two epochs' input, or 4,096 events if that is more. No other source may pass that time, unless it is within a second of the reader's oldest event.

**Costs.** A group waits an epoch or so for its readers after a recovery or a `RESUME`. After an outage of all its sources, one that stays away holds back the rest for 3 s.
Two heavy sources with a long history can each gain only what the other has fetched ahead, or a second, in an epoch. These are single runs on a busy machine:

| Input | Before the fix | After it |
| --- | --- | --- |
| Two heavy histories of 3 million events | 6.5 s | 10.1 s |
| 6,000 sparse events over 3.5 days | 5.7 s | 6.3 s |
| One live event | 0.02 to 0.06 s | 0.03 to 0.13 s |

**A second bug on the way.** `CriticalSourcesTest` then failed. A critical source that was let go at the very time of its rival got the same horizon, so the workers kept the two in step for good.
Separate cuts now never share a horizon.

**Considered and not built.** A horizon by the wall clock in every epoch would hold back fast producers and let slow ones through. A cap on the window would make a quiet month take hours.

**Test.** `AlignmentTest`. Its pauses, its outage and its quiet month fail without the fix. Its `RESUME` passes either way, so only the tester's script shows that form.
That script went from 11 to 25 wrong epochs to none, in each of its three forms. The pauses at first passed without the fix too: the simulated reader was too slow to take 30 cheques in one epoch.

## Further forms

Reading the fix gave four more forms. Each was tried on three real nodes and a broker, which shared three CPUs. One broke the promise.

| Form | Trial | Epochs with sales before their deliveries |
| --- | --- | --- |
| A stray future time lifts the limit of two epochs' input. | A quiet hour and 30 busy seconds. In every busy batch of 300 records, one is an hour ahead. | **13 to 16 of 29 to 36, in four runs of four.** Sales ran up to 30 s ahead. None in two runs with true times. |
| | The same on one partition, with one such record in all, or one in every sixth busy batch. | None, in one run each. |
| A reader that takes over 3 s to open holds nobody back. | A proxy holds stock's new connections for 5 s after a `RESUME`. | None, in one run. |
| | The same for 12 s. | 74 of 103, in one run. Stock was shown as `unreachable` from the first of them, which the promise exempts. The last came while it ran again and caught up. |
| One worker's stale "nothing unread" is believed while another reports events. | All nodes pause for 20 s. One partition has nearly all stock, and five have a trickle. | None, in one run. |
| A broker outage falls within an idle cluster's 5 s epoch. | A proxy holds all the nodes' traffic with the broker for 4 s, while some 700,000 events arrive. | None, in two runs. |

The last three are not ruled out. No trial made a reader slow to open while its source counted as reachable, or forced the order of the workers' reports.
In both outages an epoch ended, and the source was shown as `unreachable`, so an outage that goes unnoticed was not reached.

The first form, and one of light partitions, have [a page of their own](R94-stray-times-and-light-partitions.md), which also says what is left.
