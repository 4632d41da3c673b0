package io.tidemark.coordinator;

import io.tidemark.coordinator.epochs.EpochDriver;
import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Incident;
import io.tidemark.protocol.Incident.Cause;
import io.tidemark.protocol.Incident.Evidence;
import io.tidemark.protocol.Incident.Kind;
import io.tidemark.protocol.Incident.Topic;
import io.tidemark.protocol.LastDay;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.StateFormat;
import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link LastDay} while a coordinator leads. It logs a record once a minute, and when an
 * incident begins, ends or is better explained. The next leader goes on with the open ones.
 */
final class IncidentRecorder {
  private static final long LOOK_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final long STALE_MILLIS = 2000;

  /** Further subjects of one kind share an incident, or one outage could fill the list. */
  private static final int MOST_NAMED = 20;

  private static final String OTHERS = "(others)";

  private final Clock clock;
  private final ClusterState state;
  private final SourceReporter sources;
  private final CommitGaps gaps;
  private final EpochDriver.Commits log;
  private final Map<Topic, Incident> open = new LinkedHashMap<>();
  private final List<Incident> unlogged = new ArrayList<>();
  private final SortedMap<Long, Long> unloggedMinutes = new TreeMap<>();
  private Map<RelationId, Long> behindSinceNanos = Map.of();
  private long lookedNanos;

  /** Something that is wrong now, and has been for so long. */
  private record Finding(long millis, Supplier<Cause> cause) {}

  IncidentRecorder(
      Clock clock,
      ClusterState state,
      SourceReporter sources,
      CommitGaps gaps,
      EpochDriver.Commits log) {
    this.clock = clock;
    this.state = state;
    this.sources = sources;
    this.gaps = gaps;
    this.log = log;
    lookedNanos = clock.nanos() - LOOK_NANOS;
    state.lastDay().incidents().stream()
        .filter(Incident::isOpen)
        .forEach(incident -> open.put(incident.topic(), incident));
  }

  /** Returns what is in the log, and the minute that is under way. */
  LastDay lastDay() {
    return state.lastDay().plus(new LastDay(List.of(), unloggedMinutes), log.agreedWallMillis());
  }

  boolean isDue() {
    return clock.nanos() - lookedNanos >= LOOK_NANOS && state.format() == StateFormat.MIGRATED;
  }

  /** Logs what has changed, given the driver if epochs can commit. */
  void look(@Nullable EpochDriver driver) {
    lookedNanos = clock.nanos();
    long now = log.agreedWallMillis();
    CommitGaps.Gap gap = gaps.measure(driver);
    Cause stall = gap.stall();
    if (stall != null) {
      update(Kind.STALL, Map.of("cluster", new Finding(gap.millis(), () -> stall)), now);
    }
    if (gap.hasEnded()) {
      update(Kind.STALL, Map.of(), now);
    }
    update(Kind.STALE, measureSources(gap, driver, now), now);
    update(Kind.BEHIND, findBehind(), now);
    if (!unlogged.isEmpty() || unloggedMinutes.size() > 1) {
      LastDay news = new LastDay(List.copyOf(unlogged), new TreeMap<>(unloggedMinutes));
      unlogged.clear();
      unloggedMinutes.clear();
      log.append(new CommitLogRecord.Observed(news, now));
    }
  }

  /** Makes the open incidents of a kind those of these subjects. */
  private void update(Kind kind, Map<String, Finding> findings, long now) {
    Map<Topic, Finding> listed = new LinkedHashMap<>();
    long room =
        MOST_NAMED
            - findings.keySet().stream()
                .filter(name -> open.containsKey(new Topic(kind, name)))
                .count();
    for (Map.Entry<String, Finding> finding : findings.entrySet()) {
      Topic own = new Topic(kind, finding.getKey());
      Topic others = new Topic(kind, OTHERS);
      listed.putIfAbsent(open.containsKey(own) || room-- > 0 ? own : others, finding.getValue());
    }
    for (Incident incident : List.copyOf(open.values())) {
      if (incident.topic().kind() == kind && !listed.containsKey(incident.topic())) {
        open.remove(incident.topic());
        unlogged.add(incident.endingAt(now));
      }
    }
    listed.forEach((topic, finding) -> {
      Incident before = open.get(topic);
      if (before != null && before.cause().evidence() == Evidence.STATE) {
        return;
      }
      Cause cause = finding.cause.get();
      Incident after =
          before == null
              ? new Incident(now - finding.millis, null, topic, cause)
              : before.explainedBy(cause);
      if (!after.equals(before)) {
        open.put(topic, after);
        unlogged.add(after);
      }
    });
  }

  /** Notes the worst staleness of the sources that views read, and returns the stale ones. */
  private Map<String, Finding> measureSources(
      CommitGaps.Gap gap, @Nullable EpochDriver driver, long now) {
    CommittedEpoch latest = state.history().latest();
    Catalog catalog = state.history().newestCatalog();
    Map<String, Finding> stale = new TreeMap<>();
    long worst = 0;
    for (Map.Entry<RelationId, SourceProgress> entry : latest.sources().entrySet()) {
      if (catalog.find(entry.getKey()).orElse(null) instanceof Relation.Source source
          && !source.building()
          && catalog.hasPublishedReader(source.id())) {
        long current =
            Math.max(entry.getValue().punctualMillis(source), entry.getValue().beganMillis());
        if (current <= 0) {
          continue;
        }
        long staleness = latest.wallMillis() - current + (gap.hasEnded() ? 0 : gap.millis());
        worst = Math.max(worst, staleness);
        if (staleness > STALE_MILLIS) {
          stale.put(
              source.name(),
              new Finding(
                  Math.min(staleness - STALE_MILLIS, gap.millis()),
                  () -> whyStale(source, gap.stall(), driver)));
        }
      }
    }
    unloggedMinutes.merge(now - now % MINUTE_MILLIS, worst, Math::max);
    return stale;
  }

  private Cause whyStale(
      Relation.Source source, @Nullable Cause stall, @Nullable EpochDriver driver) {
    if (stall != null) {
      return stall;
    }
    ClusterReport.SourceReport report = sources.report(source);
    if (report.error() != null || SourceState.standstillOf(source, state) != null) {
      return new Cause(
          Evidence.STATE,
          "the source was "
              + report.state()
              + (report.error() == null ? "" : ": " + report.error()));
    }
    Catalog catalog = state.history().newestCatalog();
    for (RelationStatus error : state.history().latest().errors()) {
      if (error.holdsSources(catalog::mayLeaveBehind)
          && catalog.withDependents(source.id()).stream()
              .anyMatch(reader -> reader.id().equals(error.view()))) {
        return new Cause(
            Evidence.STATE,
            "the source waited for \"%s\", which was behind"
                .formatted(catalog.get(error.view()).name()));
      }
    }
    String costliest =
        Optional.ofNullable(driver)
            .flatMap(EpochDriver::costliest)
            .flatMap(catalog::find)
            .map(relation -> ", and \"%s\" took the most time".formatted(relation.name()))
            .orElse("");
    String unit = SlotOptions.areIn(source) ? "bytes of its log" : "events";
    return new Cause(
        Evidence.LOAD,
        Objects.equals(report.lagEvents(), 0L)
            ? "the source was slow to tell whether events wait"
            : "%d %s waited%s".formatted(report.lagEvents(), unit, costliest));
  }

  /** Leaves out short bursts, and the views that are behind only because their input is. */
  private Map<String, Finding> findBehind() {
    Catalog catalog = state.history().newestCatalog();
    CommittedEpoch latest = state.history().latest();
    Map<RelationId, Long> since = new HashMap<>();
    Map<String, Finding> behind = new TreeMap<>();
    for (RelationStatus error : latest.readErrors(state.history().catalogOf(latest))) {
      Relation relation = catalog.find(error.view()).orElse(null);
      if (error.passes() && relation != null && !relation.building()) {
        long began = behindSinceNanos.getOrDefault(error.view(), lookedNanos);
        since.put(error.view(), began);
        long millis = (lookedNanos - began) / 1_000_000;
        if (millis > timings().silence().toMillis()
            || open.containsKey(new Topic(Kind.BEHIND, relation.name()))) {
          behind.putIfAbsent(
              relation.name(),
              new Finding(millis, () -> new Cause(Evidence.STATE, error.message())));
        }
      }
    }
    behindSinceNanos = since;
    return behind;
  }

  private Timings timings() {
    return state.placement().grid().timings();
  }
}
