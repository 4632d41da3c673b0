# Are the changed tests as strict as before?

A model that wrote none of them read the diff of all tests since `cb1196576` (release 0.5.0), beside their authors' lists of what was replaced. Most of it is moved packages and renamed types.
The deleted reproductions of known bugs were judged only by [the table of their stand-ins](../ending-the-wrong-answers.md), and were not run.

## Weaker, and restored

| Test | What had been lost | Now |
| --- | --- | --- |
| The simulation | Its clients read past a refusal for skew, so that every epoch is compared. But so did the last read, after recovery: a view that stayed refused for good would have passed. | That read allows no such refusal. |
| `StoredFormatTest` | It skipped any value that had become an object, of any field, also in later releases. So no relation's name, index's key or error of the samples was compared. | It knows the three new shapes, and compares them with the old values. Of a status it skips only the fields that its kind lacks, which `StoredCatalogTest` has for each kind. |
| `StoredStateTest` | Under the old pin, the product chose which relations were refused, with no upper bound. | The marks there must be among the expected ones. |
| `ConsoleTest`, `InputsTest`, `RegistryTroubleTest` | 300 s for each test, from 90. Two of them inject faults. | 90 s. In a full run the longest took 18 s. |
| `StoredScript.await`, `NestedValuesTest` | 5 minutes, from 120 s and 90 s | 120 s and 90 s |
| `AlignmentTest` | After an outage it looks only at served answers, and there are hardly any. Its load fell from 2,000 to 600 events a second. | `BacklogOffsetsTest` has the old load, seed and bound of 12 s on the offsets, as far as they still hold (below). |
| The bound on windows' state | No test had a single source with a watermark. | `WatermarkBacklogTest`, which fails without the watermark. |

## Weaker on purpose

**Backlogs are no longer read by record time.** The old `AlignmentTest` ran unchanged against the new pacing, and five of its nine cases failed. It wrote 30 s of events in one instant, which by arrival is no skew.
With the events spread over their 30 s, a paused source's backlog keeps the old bound. After a pause of all nodes or an outage of both logs it does not: the light source's six events are read before the leader knows of the backlog.
The view is refused at those epochs, so no answer is skewed, and the restored cases demand either the bound or that refusal.

Equal shares bound the state of windows only if the partitions' rates kept their proportions. By reasoning, a partition that was sparse and then busy puts most of its backlog into open windows. That was not measured, and the manual now says so.

| Test | Verdict |
| --- | --- |
| `Stored*` under an old pin | A marked relation gives `55000` there for good, so its pinned rows cannot be compared. Its newest rows are, after `ACCEPT STATE`. Nothing of 0.5.0's `every-state` is marked, so all of that is compared. |
| Costly rows, keys that name a zone, a 0.4.0 sink's last epoch, the replay of a view's input | The checks at run time are gone, and the marks cover more. After `ACCEPT STATE`, nothing notices these cases any more. |
| `MessageVersionsTest`, two Protobuf cases | Harmless histories now stop. The same sums follow the alias. |
| `TiedTimesTest`, `UpsertSourceTest` | Ties expect an unknown row, and false times are a stop by default. The random model now has no falling times within a partition, which two fixed tests have. |
| `FallingBehindTest`'s critical view | It is `behind` until its resumed source has caught up. The count still tells the priorities apart. |
| `CriticalSourcesTest` with `skew = 'allow'` | Its view measures the skew itself. The bound is unchanged. |
| Tests of fences, time votes and horizons | Their mechanisms are deleted. |

## As strict as before

- **The fault checker** only gained a check. The simulation's seeds, faults, load and deadlines are unchanged.
- **Cases that gained an option** (`on_default_value`, `on_flattened`, `json_strings`, `key_order`) keep their assertions, and each stop has a case of its own. `key_order` only lifts a guard, so the fixtures that set it run the same code.
- **Loops that Awaitility replaced** keep their limits, or had none.
- **Every class runs.** All 505 files with tests have outcomes in the full run of `b8773c5c5`. Its 12 skipped methods only write archives.

One condition did change: unless a class is tagged `timed` or `full-compiler`, its nodes and brokers have only the quick compiler. That includes classes that kill one in passing, such as `LostMarkersTest` and `KafkaSinksTest`.
Their steps and limits are the same, and their processes slower. A race that needs optimised code is left to the tagged classes and the checker.

## The manual

The same model compared the pages for users before and after they were halved, and put about 2,400 words back, mostly from the old text and without running them. The pages on architecture, testing, contributing and performance, and the glossary, were not compared.
Twelve promises and covered failures had lost a clause, such as that a pin gives the same results, or that sources wait at the quota of stored input. These sentences had become untrue:

- A JSON `null` seemed to take its column's default, and an empty event to be rejected.
- `current_epoch()` was said to need a `SELECT` without `FROM`.
- Every restore was said to lose the secrets, but a single copy keeps them. A session token was called required.
- One node in 50 was said to serve SQL, but at least three do. A small worker needs no limit on its processors.
- Sources of earlier releases were said to accept ambiguous values and a forbidden subject, at which they now stop or wait.
