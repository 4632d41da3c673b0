package io.tidemark.bench.marrowgate;

import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.QueryResults;
import io.tidemark.bench.watch.Auditor;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.connectors.marketplace.Schedule;
import java.util.List;
import java.util.Optional;

/**
 * All that a run measured.
 *
 * @param allTicks one for each second, from the start of the load
 * @param ticks one for each second after the warm-up, with both ends
 * @param failures of the audit and of the queries that watch freshness
 * @param backup its age and size, in words
 */
record Outcome(
    Schedule schedule,
    List<Tick> allTicks,
    List<Tick> ticks,
    List<Sighting> sightings,
    QueryResults queries,
    List<Auditor.Audit> audits,
    List<String> failures,
    Verdict verdict,
    Optional<String> backup,
    Optional<Drill.Result> drill) {}
