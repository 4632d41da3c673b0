# N88: options outlived their dbt model, and a refresh put a new sink on an old topic

**Found by** a tester of release 0.6.0 with dbt.

**How it showed.** `skew: allow` was taken out of a model, dbt said `UNCHANGED`, and the view served sold stock. After a seed's refresh, a sink's topic had one revenue under an old and a new category.

**Cause.** `CREATE OR REPLACE` keeps `skew` and `priority` unless it names them. `CASCADE` took the sink along, and a new one deletes no keys.

**Fix.** The adapter always names both options. It drops no sink unless its own model has got another topic.

**Test.** `DbtChangesTest`.

**Cost.** A `skew` or `priority` that was set by hand on a model's view lasts until the next run.
