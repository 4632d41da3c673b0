package io.tidemark.coordinator.cuts;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Cut} of each round in which the monitors ask for their logs' ends. It belongs to
 * the leader's loop.
 */
public final class CutTaker {
  private static final long ROUND_NANOS = SourceMonitor.ROUND.toNanos();

  /** An answer that comes later is no part of its round's cut, since it may hold later events. */
  private static final long LONGEST_NANOS = Duration.ofMillis(500).toNanos();

  /** Monitors state their times in whole milliseconds, and by another clock. */
  private static final long ROUNDING_NANOS = Duration.ofMillis(3).toNanos();

  /**
   * A power of two, so that the cuts which are logged are those that {@link Cuts} keeps longest.
   */
  private static final int LOGGED_EVERY = 4;

  /** They last longer than an epoch may take to commit. */
  private static final int TIMED_CUTS = 256;

  private final Clock clock;
  private final Function<RelationId, SourceMonitor.Finding> findings;
  private final Consumer<Cut> log;
  private final Cuts cuts;
  private final Map<RelationId, long[]> logged = new HashMap<>();
  private final Map<Long, Span> spans = new HashMap<>();

  private Set<RelationId> sources = Set.of();
  private long catalogVersion = -1;

  /** When the round began, or will begin, whose answers are being gathered. */
  private long roundNanos;

  private SortedMap<RelationId, Cut.LogEnd> gathered = new TreeMap<>();

  /** The time, on the monotonic clock, in which the logs had a cut's ends. */
  record Span(long fromNanos, long toNanos) {}

  /** Goes on from the cuts that earlier leaders have logged, and logs some for later ones. */
  public CutTaker(
      Clock clock,
      Cuts.Image inherited,
      Function<RelationId, SourceMonitor.Finding> findings,
      Consumer<Cut> log) {
    this.clock = clock;
    this.findings = findings;
    this.log = log;
    cuts = new Cuts(inherited);
    roundNanos = roundAt(clock.nanos());
  }

  /** Returns the sources that a view reads, or will once it is built. No others need cuts. */
  public static Set<RelationId> sourcesReadIn(Catalog catalog) {
    return catalog
        .views()
        .flatMap(view -> view.reads().stream())
        .filter(id -> id.value() >= Catalog.FIRST_USER_ID)
        .filter(id -> catalog.find(id).orElse(null) instanceof Relation.Source)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public Cuts cuts() {
    return cuts;
  }

  /** Returns null unless this leader has taken the cut lately. */
  @Nullable Span spanOf(long number) {
    return spans.get(number);
  }

  /** Takes the answers that have come. No epoch may roll back behind the one that is given. */
  public void look(Catalog catalog, CommittedEpoch committed) {
    if (catalog.version() != catalogVersion) {
      catalogVersion = catalog.version();
      sources = sourcesReadIn(catalog);
      logged.keySet().retainAll(sources);
    }
    if (clock.nanos() - roundNanos > LONGEST_NANOS) {
      finish(committed);
      roundNanos = roundAt(clock.nanos());
    }
    if (clock.nanos() - roundNanos >= 0 && gather()) {
      finish(committed);
      roundNanos = roundAt(clock.nanos()) + ROUND_NANOS;
    }
  }

  /** Returns whether no further answer is worth waiting for. */
  private boolean gather() {
    boolean isWhole = true;
    for (RelationId source : sources) {
      if (!gathered.containsKey(source)
          && findings.apply(source) instanceof SourceMonitor.Found found) {
        long ageMillis = clock.wallMillis() - found.askedMillis();
        if (ageMillis >= 0
            && ageMillis <= (clock.nanos() - roundNanos + ROUNDING_NANOS) / 1_000_000) {
          gathered.put(source, new Cut.LogEnd(found.identity(), found.ends()));
        } else {
          isWhole = false;
        }
      }
    }
    // This thread may have stood still between two of the answers.
    if (clock.nanos() - roundNanos > LONGEST_NANOS) {
      gathered.clear();
    }
    return isWhole;
  }

  private void finish(CommittedEpoch committed) {
    if (!gathered.isEmpty()) {
      Cut cut = new Cut(cuts.lastNumber() + 1, gathered);
      gathered = new TreeMap<>();
      cuts.add(cut);
      spans.put(cut.number(), new Span(roundNanos, clock.nanos()));
      spans.remove(cut.number() - TIMED_CUTS);
      if (cut.number() % LOGGED_EVERY == 0 && isNews(cut)) {
        cut.logs().forEach((source, end) -> logged.put(source, end.offsets()));
        log.accept(cut);
      }
    }
    cuts.retain(sources, committed.sources());
  }

  private boolean isNews(Cut cut) {
    return cut.logs().entrySet().stream()
        .anyMatch(each -> !Arrays.equals(each.getValue().offsets(), logged.get(each.getKey())));
  }

  private static long roundAt(long nanos) {
    return Math.floorDiv(nanos, ROUND_NANOS) * ROUND_NANOS;
  }
}
