# Replacing a view without its history

**Problem.** Kafka keeps hours of events, and a view counts for years. Replacing a view read its sources again, so after those hours no
formula could be corrected.

**Today.** A new version of a view takes over the old version's tables for every operator that it leaves unchanged. During its backfill the
old operators do the work, and it only listens to them. At the switch it runs them itself. `StateReuse` decides what is kept, and the view's
`KeptState` records it.

## How state passes on

| option | for | against |
| --- | --- | --- |
| Copy the old state into new tables | Each version has its own tables. | The time and the memory grow with the state, and each kind of operator needs a copy that follows live changes. |
| Keep the old version as a hidden view, and read it | The loading of views is reused as it is. | A formula over an aggregate would be stored a second time for good, and each replacement would add a layer. |
| **Share the tables** (built) | A new formula copies nothing and costs nothing afterwards. Pins work as they are, since tables are versioned by epoch. | A table outlives the view whose id it has, so garbage collection goes by table and errors by operator. |

I built only the third, and have no figures for the others.

## What counts as unchanged

Comparing plans was my first idea, and it fails on the main job: the compiler merges the two aggregates of `fraud_score` into one operator that no plan shows.
Comparing compiled operators fails differently. The planner prunes and orders an aggregate's calls by what the select list uses, and pushes conditions on keys below it, so
a new select list makes another operator.

So there are two steps. `PlanFitter` rewrites the new plan to contain the old aggregates word for word, with a filter and a projection above them. `NodeLikeness` then compares
the compiled operators, component by component through reflection, so that a setting that somebody adds later cannot be overlooked. Only the second step has to be right for state
to be safe: what does not compare equal is built again. Of the plain and the fitted plans, the one that reads the fewest sources again wins.

Where an aggregate lies depends on what is above it: it may be the view's table, or be laid out for a ranking. A kept one records its form, and those above it adapt.

## What went wrong, or nearly

- An aggregate that is dropped from the select list is still computed. If its argument divides by zero, the new version would fail on a column that it does not have. Such
  arguments now give NULL instead, and so can never be shown again.
- A `WHERE` on the right side of a left join makes it an inner join, whose sides the planner then swaps. The test of formulas found that.
- A ranking may look up its losers in the aggregate below it. A new ranking over a kept aggregate would see groups there that it has yet to load, so it keeps its own.
- Queries shared a small table's decoded rows by the table's id, so just after a switch the new version could be read with the old one's columns. Seed 100 of the simulation found it. The key now names the relation too.
- A group that fails counts the failed row in its size if rows can be retracted. Skipping would then give a wrong `count(*)`, so such an aggregate is built again.

Joins and long rankings cannot be loaded from: a hot key has no bound, and an outer join does not store rows with a NULL key. But their views store their rows. So as a last resort, the
new plan reads the old version's rows, which then stay as one more operator. That costs a second table, and is chosen only if it spares reading a source.

A join of raw events with a view whose columns change therefore still needs the history, although it has all those events in its own table. That is what I would build next.

## Added columns

A table without a key stores each row as its own key, so an old row must keep exactly one encoding. Rewriting the table would have held up an epoch, or needed a
build with two writable copies. Instead the added values follow the row's other bytes, up to the last that differs from what old rows hold. Indexes and upsert sources use the same form.
Writes that were bound before the change are filled up at the shard, so they do not fail.

Stored definitions find their inputs by id, so a rename changes one name and no text.
