package io.tidemark.coordinator.cuts;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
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
 * Makes a {@link Cut} of each round in which the monitors ask for their logs' ends. It has each
 * log's first answer to a question of that round or a later one. Rounds overlap, so that a far
 * broker gives cuts too, and delays those of no other. It belongs to the leader's loop.
 */
public final class CutTaker {
  private static final long ROUND_NANOS = SourceMonitor.ROUND.toNanos();

  /**
   * An answer that comes later is no part of a round's cut, since it may hold events that are
   * further ahead than {@link Timings#alignedMillis} allows.
   */
  private static final long LONGEST_NANOS =
      Duration.ofMillis(Timings.DIRECT.alignedMillis()).toNanos() - ROUND_NANOS;

  /** If this thread stands still for longer, the open rounds end, so that cuts stay narrow. */
  public static final long STANDSTILL_NANOS = Duration.ofMillis(500).toNanos();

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
  private final Map<Long, Round> recent = new HashMap<>();

  /** Those whose answers are being gathered, oldest first. */
  private final Deque<Round> open = new ArrayDeque<>();

  private Set<RelationId> sources = Set.of();
  private long catalogVersion = -1;
  private long lookedNanos;

  /** The time, on the monotonic clock, in which a log had its end of a cut. */
  record Span(long fromNanos, long toNanos) {}

  private static final class Round {
    final long nanos;
    final SortedMap<RelationId, Cut.LogEnd> ends = new TreeMap<>();

    /** When the last answer came that took less than a round, and when each of the others did. */
    long answeredNanos;

    final Map<RelationId, Long> lateNanos = new HashMap<>();

    /** It gets one with its first answer. */
    long number = Cuts.NONE;

    Round(long nanos) {
      this.nanos = nanos;
      answeredNanos = nanos;
    }
  }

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
    lookedNanos = clock.nanos();
    open.add(new Round(roundAt(lookedNanos)));
  }

  /** Returns the sources that a view reads, or will once it is built. No others need cuts. */
  public static Set<RelationId> sourcesReadIn(Catalog catalog) {
    return catalog
        .views()
        .flatMap(view -> view.reads().stream())
        .filter(id -> id.value() >= Catalog.FIRST_USER_ID)
        .flatMap(id -> catalog.find(id).map(Relation::stream).stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public Cuts cuts() {
    return cuts;
  }

  /** Of a cut that has the source. Returns null unless this leader has taken it lately. */
  @Nullable Span spanOf(RelationId source, long number) {
    Round round = recent.get(number);
    return round == null
        ? null
        : new Span(round.nanos, round.lateNanos.getOrDefault(source, round.answeredNanos));
  }

  /** Takes the answers that have come. No epoch may roll back behind the one that is given. */
  public void look(Catalog catalog, CommittedEpoch committed) {
    if (catalog.version() != catalogVersion) {
      catalogVersion = catalog.version();
      sources = sourcesReadIn(catalog);
      logged.keySet().retainAll(sources);
    }
    long lastNanos = lookedNanos;
    lookedNanos = clock.nanos();
    if (roundAt(lookedNanos) != roundAt(lastNanos)) {
      open.add(new Round(roundAt(lookedNanos)));
    }
    if (open.isEmpty()) {
      return;
    }
    Map<RelationId, SourceMonitor.Found> answers = new TreeMap<>();
    for (RelationId source : sources) {
      if (!open.getLast().ends.containsKey(source)
          && findings.apply(source) instanceof SourceMonitor.Found found
          && found.punctualMillis() == found.askedMillis()) {
        answers.put(source, found);
      }
    }
    long wallMillis = clock.wallMillis();
    long nowNanos = clock.nanos();
    boolean hasStood = nowNanos - lastNanos > STANDSTILL_NANOS;
    while (!open.isEmpty()
        && nowNanos - open.getFirst().nanos > (hasStood ? STANDSTILL_NANOS : LONGEST_NANOS)) {
      finish(open.remove(), committed);
    }
    for (Round round : open) {
      answers.forEach((source, found) -> {
        long ageMillis = wallMillis - found.askedMillis();
        if (!round.ends.containsKey(source)
            && ageMillis >= 0
            && ageMillis <= (nowNanos - round.nanos + ROUNDING_NANOS) / 1_000_000) {
          enter(round, source, new Cut.LogEnd(found.identity(), found.ends()), nowNanos);
        }
      });
    }
    while (!open.isEmpty() && open.getFirst().ends.keySet().containsAll(answers.keySet())) {
      finish(open.remove(), committed);
    }
  }

  private void enter(Round round, RelationId source, Cut.LogEnd end, long nowNanos) {
    if (round.number == Cuts.NONE) {
      round.number = cuts.lastNumber() + 1;
      recent.put(round.number, round);
      recent.remove(round.number - TIMED_CUTS);
    }
    round.ends.put(source, end);
    if (nowNanos - round.nanos < ROUND_NANOS) {
      round.answeredNanos = nowNanos;
    } else {
      round.lateNanos.put(source, nowNanos);
    }
    cuts.add(round.number, source, end);
  }

  private void finish(Round round, CommittedEpoch committed) {
    Cut cut = new Cut(round.number, new TreeMap<>(round.ends));
    round.ends.clear();
    if (cut.number() % LOGGED_EVERY == 0 && isNews(cut)) {
      cut.logs().forEach((source, end) -> logged.put(source, end.offsets()));
      log.accept(cut);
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
