# N157: after the upgrade, dbt failed on each Kafka source

**Found by** a tester of this round's fixes to Kafka sources. No release has it.

**How it showed.** An unchanged project failed, and advised `--full-refresh`.

**Cause.** The upgrade writes out old defaults, such as `on_error = 'reject'`, which the model lacks.

**Fix.** Options that dbt has not deployed stay. See [N78](N78-dbt-refuses-sources.md).

**Test.** `DbtChangesTest`.
