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
Two heavy sources with a long history can each gain only what the other has fetched ahead, or a second, in an epoch. That was not measured.

**A second bug on the way.** `CriticalSourcesTest` then failed. A critical source that was let go at the very time of its rival got the same horizon, so the workers kept the two in step for good.
Separate cuts now never share a horizon.

**Considered and not built.** A horizon by the wall clock in every epoch would hold back fast producers and let slow ones through. A cap on the window would make a quiet month take hours.

**Test.** `AlignmentTest`. Its pauses, its outage and its quiet month fail without the fix. Its `RESUME` passes either way, so only the tester's script shows that form.
That script went from 11 to 25 wrong epochs to none, in each of its three forms. The pauses at first passed without the fix too: the simulated reader was too slow to take 30 cheques in one epoch.
