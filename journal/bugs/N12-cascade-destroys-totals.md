# N12: `CASCADE` destroyed another team's totals

**Found by** a tester who tried the leads from a review of release 0.6.0.

**How it showed.** The owner of a view could not replace it with `history = 'discard'`, because of another team's sums above it. She could drop it with `CASCADE`, and Kafka no longer had the events.

**Cause.** `ChangeRules.mayLose` protected only others' sources, sinks and critical views.

**Fix.** It also protects their materialized views that a source's events reach. So it does from `DROP SCHEMA`, `DROP OWNED`, and a plain `DROP` by the owner of the schema. Views of tables alone still go, as in PostgreSQL, since they can be made again.

**Test.** `OthersSourcesTest.noDropTakesAlongWhatAnotherTeamHasCountedOfASource`.

**Cost.** A team cannot drop its source while another has such a view. That team or an administrator has to.
