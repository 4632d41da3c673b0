# Old state is judged once, by its definitions

**Problem.** Releases 0.1.0 and 0.2.0 could store wrong state: [Q41](bugs/Q41-rejections-of-earlier-releases.md), [V15](bugs/V15-retraction-after-upgrade.md) and
[V17](bugs/V17-old-views-known-to-be-wrong.md). Release 0.3.0 looked for it while it ran, with five classes on the path of every poll and of
old views' batches. It still served wrong rows where the evidence was gone.

**Decision.** The upgrade marks each operator and source that those bugs can have touched. The mark lies in the catalog, and a query
meets it when it is planned. The state goes on, so that it can be repaired or accepted.

| Option | Why not |
| --- | --- |
| Scan the inputs for `NaN` and the like | A row that went under 0.2.0 has done its harm and left no trace. A clean scan proves nothing. |
| Read an event to see whether an interval was a duration | The topic may be empty, or its schema may have changed. |
| Fetch rejected upserts again, and mark only their keys | Kafka may have compacted them, and only so many offsets are kept. |
| No `ACCEPT STATE` | A right view whose events have expired could never be read again. Earlier attempts at a static rule were undone for that. |

**Which release made it?** None recorded that. But ids only rise, and each release left traces that the one before could not: a layout
version, a key version, a key's name, hashed extremes. A source that 0.1.0 read has no time at which its reading began. Where nothing
tells, the state counts as old. So a join that 0.2.0 both made and replaced may be marked, and so may an old upsert source that rejected
events only under 0.3.0.

**In the log, and not in the folder.** Each coordinator's folder may end in records that are not committed, so none can be migrated by itself.
The leader logs the result instead. Release 0.1.0 did not count rejected events, so for its upsert sources a second record follows the first
epoch, in which the workers list what they store. Nothing is served in between.

**A wrong guess.** A source without `key_version` is not therefore from 0.1.0, since 0.2.0 set that option only for some keys.

**What a tester found.** Each showed on a real cluster of 0.1.0.

- A constant argument was taken to be cheap. But `replace(body, 'a', '<22 characters>')` passes the limit for a body of 2,000 letters, so
  the view went on counting a deleted row. `CostlyCalls` now works out how much a call can grow its text. Numerics of over 2,000 digits
  and quadratic searches are still not marked: that would take every product and every `regexp_replace`.
- An empty list of rejections was taken for proof. But 2.2 million junk events of another source had made 0.2.0 delete an upsert's only
  rejected event, and its outdated row was served. A list that may be incomplete now marks the sources that 0.1.0 read.
- `to_timestamp(floor(date_part('epoch', at) / 60) * 60)` was marked, as were `CASE` and logarithms of finite values. They no longer are.

**Rows that no definition shows.** Such a row does harm only when it goes, and its retraction then fails with `54000`. So the upgrade notes the operators that 0.1.0 may
have filled, replacements pass that on, and such a failure at one of them fails the view (`CostlyRetractions`, `StoredCostlyRowsTest`). Rows that succeed pay nothing.

| Option | Why not |
| --- | --- |
| Fail only if the count of failed rows turns negative | An update from one costly value to another adds up to zero, and leaves the old value in. |
| Note each costly row that comes, as 0.3.0 did | It computed each batch twice, and missed kept state. Without it a right view can be doubted, but `ACCEPT STATE` ends that and loses nothing. |

Two situations still look the same: a view that never had such a row, and one whose row went under 0.2.0, or under 0.3.0 after a replacement, without leaving an error. Both have
a plausible total and no such row in their inputs. Only building the view again tells them apart, and its events may be gone. Refusing both would fail every sum of products, so this is a condition in the guarantees.

**Tests.** `DefectsTest` has the rules, `UpgradeTest` restarts after each record, and `StoredDefectsTest` opens and repairs what 0.1.0 really stored.
