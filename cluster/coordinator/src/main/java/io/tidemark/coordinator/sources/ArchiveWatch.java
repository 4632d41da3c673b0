package io.tidemark.coordinator.sources;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.state.ArchiveFacts;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.ArchiveStanding;
import io.tidemark.plan.source.Mirrors;
import io.tidemark.plan.source.WayOn;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the workers have told this leader of one source's archive. */
final class ArchiveWatch {
  /** A committed event that has waited for longer is overdue. */
  private static final long OVERDUE_NANOS = Duration.ofMinutes(1).toNanos();

  private final ArchiveOptions options;
  private final Map<Integer, ArchiveStanding.Extent> extents = new TreeMap<>();
  private final Map<NodeId, ArchiveStanding> standings = new TreeMap<>();

  /** For each partition, an offset that was committed by some time and is not yet archived. */
  private final Map<Integer, Debt> debts = new HashMap<>();

  /** See {@link ArchiveStanding.Extent}. The evidence for it may have expired since. */
  private final Map<Integer, Long> agreed = new HashMap<>();

  private boolean isClaimed;

  /** The time of the last order that has let files expire. */
  private long collectedMillis;

  private Set<NodeId> sharers = Set.of();

  private record Debt(long offset, long sinceNanos) {}

  /** Takes over what is known of the same place under the source's earlier options. */
  ArchiveWatch(ArchiveOptions options, @Nullable ArchiveWatch earlier) {
    this.options = options;
    if (earlier != null && recall(earlier.facts())) {
      extents.putAll(earlier.extents);
      debts.putAll(earlier.debts);
    }
  }

  /** Takes what still holds of some facts, and returns whether all do. */
  boolean recall(ArchiveFacts earlier) {
    ArchiveFacts own = facts();
    if (!earlier.url().equals(own.url())) {
      return false;
    }
    List<Mirrors.Mirror> followed = Mirrors.of(options.options()).followed();
    boolean hasMoved = !earlier.mirrors().equals(own.mirrors());
    earlier
        .agreed()
        .forEach((p, before) ->
            agreed.merge(
                p,
                hasMoved ? Math.min(before, followed.getLast().offsetIn(p)) : before,
                Math::max));
    // RESUME ARCHIVE accepts whatever has been lost.
    boolean holds = !hasMoved && earlier.claim().equals(own.claim());
    isClaimed |= holds && earlier.isClaimed();
    return holds;
  }

  ArchiveFacts facts() {
    return new ArchiveFacts(
        options.url(),
        options.options().getOrDefault(Mirrors.OPTION, ""),
        options.claim(),
        isClaimed,
        new TreeMap<>(agreed));
  }

  ArchiveOptions options() {
    return options;
  }

  boolean isClaimed() {
    return isClaimed;
  }

  /** Returns how far each partition's files reach, or 0 if it has none. */
  long[] reached(int partitions) {
    long[] offsets = new long[partitions];
    extents.values().stream()
        .filter(extent -> extent.bytes() > 0 && extent.partition() < partitions)
        .forEach(extent -> offsets[extent.partition()] = extent.next());
    return offsets;
  }

  long[] agreed(int partitions) {
    return IntStream.range(0, partitions).mapToLong(p -> agreed.getOrDefault(p, 0L)).toArray();
  }

  /** Returns what is wrong with it that waiting will not mend, or null. */
  @Nullable String failure() {
    return trouble()
        .filter(each -> each.kind() != ArchiveStanding.Trouble.Kind.OUTAGE)
        .map(ArchiveStanding.Trouble::message)
        .orElse(null);
  }

  void accept(NodeId worker, ArchiveStanding standing) {
    if (standing.optionsHash() == options.options().hashCode()) {
      standings.put(worker, standing);
      standing.extents().forEach(extent -> extents.put(extent.partition(), extent));
      standing
          .extents()
          .forEach(extent -> agreed.merge(extent.partition(), extent.agreed(), Math::max));
      debts.entrySet().removeIf(debt -> nextOf(debt.getKey()) >= debt.getValue().offset);
      isClaimed |= standing.isClaimed();
    }
  }

  /** Notes whether an order lets files expire. The clocks may have stepped back since the last. */
  void ordered(boolean mayCollect, long agreedMillis) {
    collectedMillis = mayCollect ? agreedMillis : Math.min(collectedMillis, agreedMillis - 1);
  }

  /** Returns whether files may expire yet that the extents have. */
  private boolean mayExpire() {
    return options.keep() != null
        && sharers.stream()
            .map(standings::get)
            .anyMatch(each -> each == null || each.keptSinceMillis() <= collectedMillis);
  }

  /** Notes who has a share now, and what there is to archive. */
  void ordered(Set<NodeId> workers, long[] committed, long nowNanos) {
    sharers = workers;
    standings.keySet().retainAll(workers);

    for (int p = 0; p < committed.length; p++) {
      if (nextOf(p) < committed[p]) {
        debts.putIfAbsent(p, new Debt(committed[p], nowNanos));
      }
    }
  }

  /** Nothing counts as gone until the store has been looked at after the log's start was. */
  SourceMonitor.Archived beside(long[] logStarts) {
    long[] starts = logStarts.clone();
    long[] firsts = new long[starts.length];
    BitSet unsure = new BitSet();
    for (int p = 0; p < starts.length; p++) {
      ArchiveStanding.Extent extent = extents.get(p);
      firsts[p] = extent == null ? 0 : extent.first();
      if (extent == null) {
        starts[p] = 0;
        unsure.set(p);
      } else if (extent.next() >= logStarts[p] || extent.seenLogStart() <= extent.next()) {
        starts[p] = Math.min(extent.first(), logStarts[p]);
        unsure.set(p, Math.min(extent.next(), extent.agreed()) < logStarts[p]);
      }
    }
    return new SourceMonitor.Archived(firsts, starts, unsure, failure(), mayExpire());
  }

  /** Takes the source's number of partitions, or 0 if that is not known yet. */
  ClusterReport.ArchiveReport report(Relation.Source source, int partitions, long nowNanos) {
    long ageNanos =
        debts.values().stream().mapToLong(debt -> nowNanos - debt.sinceNanos).max().orElse(0);
    Optional<String> refusal =
        standings.values().stream().flatMap(each -> Stream.ofNullable(each.refusal())).findFirst();
    Optional<ArchiveStanding.Trouble> trouble = trouble();
    Optional<String> hole =
        extents.values().stream()
            .flatMap(each -> Stream.ofNullable(each.hole()))
            .findFirst()
            .map(text ->
                "%s, so no backfill can begin before that; to accept this, run %s RESUME ARCHIVE"
                    .formatted(text, WayOn.ALTER_SOURCE));
    Optional<String> delay =
        Optional.of("committed events have waited for %d s".formatted(ageNanos / 1_000_000_000))
            .filter(_ -> ageNanos > OVERDUE_NANOS && !options.isPaused());
    Optional<String> error =
        refusal
            .or(() -> trouble.map(ArchiveStanding.Trouble::message))
            .or(() -> hole)
            .or(() -> delay);
    String state;
    if (options.isPaused()) {
      state = "paused";
    } else if (refusal.isPresent()
        || trouble.filter(each -> each.kind() == ArchiveStanding.Trouble.Kind.DAMAGE).isPresent()) {
      state = "stopped";
    } else if (trouble.isPresent()) {
      state = "unreachable";
    } else {
      boolean isKnown =
          partitions > 0
              && standings.values().stream().mapToInt(each -> each.extents().size()).sum()
                  >= partitions;
      state = error.isPresent() || !isKnown ? "behind" : "running";
    }
    return new ClusterReport.ArchiveReport(
        source.name(),
        state,
        error.map(text -> WayOn.shown(text, source)).orElse(null),
        ageNanos / 1000,
        List.copyOf(extents.values()));
  }

  private Optional<ArchiveStanding.Trouble> trouble() {
    return standings.values().stream()
        .flatMap(each -> Stream.ofNullable(each.trouble()))
        .max(Comparator.comparing(ArchiveStanding.Trouble::kind));
  }

  private long nextOf(int partition) {
    ArchiveStanding.Extent extent = extents.get(partition);
    return extent == null ? 0 : extent.next();
  }
}
