# N85: dbt's full refresh dropped totals that it must keep, and views that it could not build

**Found by** a tester of release 0.6.0 with dbt.

**How it showed.** A model with `full_refresh: false` was moved to a new seed, and lost its totals when the old seed was refreshed. A seed that gained a column took a view along, which then got `55000` in every run, since Kafka had lost its first events.

**Cause.** Protection went by the project's graph, while `CASCADE` goes by what is deployed. Every refresh of a seed dropped it. A view that was created in a refresh asked for all history.

**Fix.** The server's dependencies count too (`refresh.py`). A seed is dropped only if it loses a column or changes a type. A drop names each view that it reaches, which must be a model of this run, and has no `CASCADE`, so the server refuses for anything else. In a refresh, a new view counts what is left.

**Test.** `DbtChangesTest`.

**Cost.** `dbt seed --full-refresh` fails where it would drop views, and names the command that builds them too. Each model still commits by itself, so a model with a mistake leaves its dropped view missing.

**What failed.** The first version read `tidemark.dependencies`, which a team's user may not. It now reads `pg_depend`.
