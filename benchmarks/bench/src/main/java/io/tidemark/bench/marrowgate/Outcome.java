package io.tidemark.bench.marrowgate;

import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.QueryResults;
import io.tidemark.bench.watch.Auditor;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.connectors.marketplace.Schedule;
import java.util.List;

/**
 * All that a run measured.
 *
 * @param allTicks one for each second, from the start of the load
 * @param ticks one for each second after the warm-up, with both ends
 * @param failures of the audit and of the queries that watch freshness
 * @param drained whether the tables came to hold every event
 */
record Outcome(
    Schedule schedule,
    List<Tick> allTicks,
    List<Tick> ticks,
    List<Sighting> sightings,
    QueryResults queries,
    List<Auditor.Audit> audits,
    List<String> failures,
    boolean drained,
    Verdict verdict) {}
