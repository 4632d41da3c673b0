# N78: dbt failed on sources that were unchanged, or that ALTER could change

**Found by** testers of release 0.6.0 with dbt.

**How it showed.** The second run crashed on a PostgreSQL source. A wider `varchar`, a column in the middle, a removed option or an event that was rejected by hand made it advise `--full-refresh`, which drops the totals.

**Cause.** The adapter wanted columns in every shown text, compared them in order, removed no option, and took a source's past for its definition.

**Fix.** `connectors.py` compares columns as a set, except for CSV, and removes options. It widens, adds and sets in that order, since a transaction takes no other. `SHOW CREATE` no longer has the past ([N11](N11-copy-takes-over-rejected-offsets.md)).

**Which options to remove.** Removing all that the model lacks would take `on_error = 'reject'` from every upgraded source, and undo what an operator has set to get past a stop. Removing none leaves N88. So the adapter notes the names of the options that it has deployed, in a table beside the models, and removes only those. It reports the others at each run. A comment could not hold them: `persist_docs` owns that, and sinks have none.

**Test.** `DbtChangesTest`.

**Cost.** One table for each schema and role. Options that an earlier adapter has deployed are noted at the first run, so one that leaves its model in that very run stays, and is reported.
