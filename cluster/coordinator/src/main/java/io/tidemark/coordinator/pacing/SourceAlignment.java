package io.tidemark.coordinator.pacing;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.SourceReader.Backlog;
import io.tidemark.coordinator.pacing.ReaderReports.Standing;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.ViewPriority;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.ReadingPermit;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.Unread;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a backlog by record time. Sources that meet in a view may read only a window past the one
 * that is furthest behind, so that a replay does not run stock ahead of orders.
 *
 * <p>The window only follows what was read so far, and there is none while all keep up. So each
 * source also needs a {@link ReadingPermit}, which goes by what the others have yet to read.
 *
 * <p>A source that has no part in the backlog goes on for the views that do not need the rest,
 * unless a critical view ties it to that. The views over both then cannot be read until it ends.
 */
public final class SourceAlignment {
  private static final long MIN_WINDOW_MILLIS = 1000;
  private static final int CUTS_AHEAD = 2;

  private final SourceBacklogs backlogs;
  private Map<Set<RelationId>, Cut> cuts = Map.of();

  /** The sources that the last epoch let go on without the rest of their group. */
  private Set<RelationId> released = Set.of();

  private List<SortedSet<RelationId>> groups = List.of();
  private long groupedVersion = -1;

  public SourceAlignment(SourceBacklogs backlogs) {
    this.backlogs = backlogs;
  }

  /** Goes on from a commit, at which some views may have been unaligned. */
  public void inherit(Catalog catalog, CommittedEpoch latest) {
    released =
        latest.errors().stream()
            .filter(error -> error instanceof Skewed.Unaligned)
            .flatMap(error -> catalog.inputs().rootsOf(error.view()).stream())
            .collect(Collectors.toSet());
  }

  /**
   * The limit by which the next window will be judged.
   *
   * @param afterReached whether all readers had reached the one before it
   * @param epochs how many have been planned with its window
   */
  private record Cut(long horizonMillis, long windowMillis, boolean afterReached, int epochs) {
    Cut again() {
      return new Cut(horizonMillis, windowMillis, afterReached, epochs + 1);
    }

    /**
     * Follows what two cuts take in, and does so smoothly: a horizon that jumps leaves readers idle
     * and then swamps them. Only one that keeps binding doubles, or a sparse year would take long.
     */
    long nextWindow(long oldestMillis) {
      if (afterReached && isReached(oldestMillis)) {
        return 2 * windowMillis;
      }
      long covered = Math.clamp(oldestMillis - (horizonMillis - windowMillis), 0, windowMillis);
      return (3 * windowMillis + CUTS_AHEAD * covered) / 4;
    }

    /**
     * Ends where the readers have enough, and takes its window from the pace there. One that grew
     * over a quiet stretch would let light partitions run through the busy one behind it.
     */
    Cut narrowedTo(Unread unread) {
      double spanMillis = 2 * ((double) unread.fullMillis() - unread.nearMillis());
      return new Cut(
          Math.max(unread.fullMillis(), after(unread.oldestMillis(), MIN_WINDOW_MILLIS)),
          Math.clamp((long) spanMillis, MIN_WINDOW_MILLIS, windowMillis),
          false,
          1);
    }

    boolean isReached(long oldestMillis) {
      return oldestMillis > horizonMillis;
    }
  }

  /**
   * What one epoch may read.
   *
   * @param unaligned an error for each view whose sources are not cut at the same time
   */
  public record Cuts(
      Map<RelationId, Long> horizons,
      Map<RelationId, ReadingPermit> permits,
      List<RelationStatus> unaligned) {}

  /**
   * Returns each source's horizon for the next epoch.
   *
   * @param standings for the sources that can be read now, or wait for a view; the others hold
   *     nobody back
   */
  public Cuts cut(
      Catalog catalog,
      SortedMap<RelationId, Standing> standings,
      Map<RelationId, SourceProgress> progress,
      WorkerGroups grid,
      Clock clock) {
    Round round = new Round(catalog, standings, progress, grid, clock);
    groups(catalog).forEach(round::cut);
    cuts = round.nextCuts;
    released = round.nextReleased;
    return new Cuts(round.horizons, round.permits, List.copyOf(round.unaligned.values()));
  }

  /** The planning of one epoch. */
  private final class Round {
    final Catalog catalog;
    final SortedMap<RelationId, Standing> standings;
    final Map<RelationId, SourceProgress> progress;
    final long nowMillis;
    final long nowNanos;
    final long trustedMillis;

    /** How many epochs may be planned before the readers' reports show what a cut has done. */
    final int epochsPerCut;

    /** How old the oldest unread event may seem, by those reports, while the readers keep up. */
    final long behindMillis;

    final Map<RelationId, Long> horizons = new HashMap<>();
    final Set<Long> usedHorizons = new HashSet<>();
    final Map<RelationId, ReadingPermit> permits = new HashMap<>();
    final SortedMap<RelationId, RelationStatus> unaligned = new TreeMap<>();
    final Map<Set<RelationId>, Cut> nextCuts = new HashMap<>();
    final Set<RelationId> nextReleased = new HashSet<>();

    Round(
        Catalog catalog,
        SortedMap<RelationId, Standing> standings,
        Map<RelationId, SourceProgress> progress,
        WorkerGroups grid,
        Clock clock) {
      epochsPerCut = grid.isDirect() ? 1 : Timings.EPOCHS_IN_FLIGHT;
      behindMillis = grid.timings().behindMillis();
      this.catalog = catalog;
      this.standings = standings;
      this.progress = progress;
      trustedMillis = grid.timings().trustedMillis();
      nowMillis = clock.wallMillis();
      nowNanos = clock.nanos();
    }

    void cut(SortedSet<RelationId> group) {
      RelationId last = hindrance(group);
      long oldestMillis = group.stream().mapToLong(this::oldestOf).min().orElseThrow();
      long horizon = unshared(horizon(group, oldestMillis));
      group.forEach(id -> horizons.put(id, horizon));
      permit(group, horizon);
      if (horizon == SourceReader.UNLIMITED
          || (!isHeld(last)
              && completeMillis(last) > nowMillis - Timings.DIRECT.healthyLagMillis())) {
        return;
      }
      Set<RelationId> held = new HashSet<>(group);
      held.removeIf(
          id -> !standings.containsKey(id) || (!id.equals(last) && hasNoPartIn(id, last, horizon)));
      SortedSet<RelationId> free = gainers(group, held);
      if (free.isEmpty()) {
        return;
      }
      nextReleased.addAll(free);
      for (RelationId view : readersOf(free)) {
        if (!free.containsAll(rootsOf(view)) && !catalog.isCritical(view)) {
          unaligned.putIfAbsent(
              view,
              new Skewed.Unaligned(
                  view,
                  "the backlog of source %s is still being worked off"
                      .formatted(catalog.get(last).name())));
        }
      }
      cut(free);
    }

    /**
     * Lets each source go only as far as all the others can follow in a few epochs. Without a
     * horizon nothing bounds the events that are still to come, so those permits expire.
     */
    private void permit(SortedSet<RelationId> group, long horizon) {
      if (group.size() == 1) {
        permits.remove(group.first());
        return;
      }
      List<RelationId> byReach =
          group.stream().sorted(Comparator.comparingLong(this::reach)).toList();
      long validNanos =
          horizon == SourceReader.UNLIMITED
              ? TimeUnit.MILLISECONDS.toNanos(trustedMillis)
              : ReadingPermit.FOREVER;
      for (RelationId source : group) {
        RelationId slowestOther = byReach.get(source.equals(byReach.getFirst()) ? 1 : 0);
        permits.put(source, new ReadingPermit(reach(slowestOther), nowNanos, validNanos));
      }
    }

    /** Returns the record time up to which others may be read without leaving a source behind. */
    private long reach(RelationId source) {
      Standing standing = standings.get(source);
      if (standing != null && standing.isInDoubt()) {
        return ReadingPermit.NO_EVENTS;
      }
      return standing == null || standing.unread().isNothing() || !isBehind(source, behindMillis)
          ? SourceReader.UNLIMITED
          : Math.max(standing.unread().nearMillis(), after(oldestOf(source), MIN_WINDOW_MILLIS));
    }

    /**
     * Returns the source whose backlog the others may leave behind. One that is held comes first.
     * Otherwise it is the last one, except that critical ones do not count beside a rival, or they
     * would share the lanes with it until they happened to be ahead.
     */
    private RelationId hindrance(SortedSet<RelationId> group) {
      Comparator<RelationId> byAge = Comparator.comparingLong(this::oldestOf);
      Optional<RelationId> waiting =
          group.stream()
              .filter(id -> isHeld(id) && oldestOf(id) != SourceReader.UNLIMITED)
              .min(byAge);
      if (waiting.isPresent()) {
        return waiting.get();
      }
      return group.stream()
          .filter(id -> group.stream().anyMatch(other -> outranks(other, id)))
          .min(byAge)
          .filter(id -> backlogs.lasts(id) && oldestOf(id) != SourceReader.UNLIMITED)
          .orElseGet(() -> Collections.min(group, byAge));
    }

    /**
     * Returns whether a source does not share another's backlog: it has been read far past the
     * horizon, need not wait for the same view, has critical events, or was keeping up until the
     * horizon held back its few.
     */
    private boolean hasNoPartIn(RelationId source, RelationId last, long horizon) {
      long readMillis = Math.min(oldestOf(source), completeMillis(source));
      return readMillis > horizon + (released.contains(source) ? 0 : MIN_WINDOW_MILLIS)
          || (isHeld(last) && !isHeld(source))
          || (backlogs.lasts(last)
              && (backlogs.isBystander(source, last) || outranks(source, last)));
    }

    /** A critical source gains nothing by leaving a far lighter one behind. */
    private boolean outranks(RelationId source, RelationId other) {
      return catalog.hasCriticalReader(source)
          && !catalog.hasCriticalReader(other)
          && !backlogs.isFarLighter(other, source);
    }

    /** Returns the sources of the views that need none of those held, and have events to gain. */
    private SortedSet<RelationId> gainers(SortedSet<RelationId> group, Set<RelationId> held) {
      SortedSet<RelationId> views = readersOf(group);
      addTied(held, views);
      SortedSet<RelationId> free = new TreeSet<>();
      for (RelationId view : views) {
        List<RelationId> sources = rootsOf(view);
        if (group.containsAll(sources)
            && Collections.disjoint(sources, held)
            && sources.stream()
                .anyMatch(id -> released.contains(id) || oldestOf(id) != SourceReader.UNLIMITED)) {
          free.addAll(sources);
        }
      }
      addTied(free, views);
      return free;
    }

    /** Adds the sources that critical views tie to some others. */
    private void addTied(Set<RelationId> sources, Set<RelationId> views) {
      for (boolean grew = true; grew; ) {
        grew = false;
        for (RelationId view : views) {
          if (catalog.hasPriority(view, ViewPriority.CRITICAL)
              && !Collections.disjoint(rootsOf(view), sources)) {
            grew |= sources.addAll(rootsOf(view));
          }
        }
      }
    }

    private SortedSet<RelationId> readersOf(Set<RelationId> sources) {
      return sources.stream()
          .flatMap(source -> catalog.inputs().readersOf(source).stream())
          .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns those of a view's sources that can be read. */
    private List<RelationId> rootsOf(RelationId view) {
      return catalog.inputs().rootsOf(view).stream().filter(standings::containsKey).toList();
    }

    private boolean isHeld(RelationId source) {
      Standing standing = standings.get(source);
      return standing != null && standing.isHeld();
    }

    private long oldestOf(RelationId source) {
      return unreadOf(source).oldestMillis();
    }

    private Unread unreadOf(RelationId source) {
      Standing standing = standings.get(source);
      return standing == null ? Unread.NOTHING : standing.unread();
    }

    private long completeMillis(RelationId source) {
      return requireNonNull(progress.get(source)).completeMillis();
    }

    private long horizon(Set<RelationId> group, long oldestMillis) {
      if (oldestMillis == Backlog.UNKNOWN) {
        return Long.MIN_VALUE;
      }
      Cut cut = next(cuts.get(group), oldestMillis);
      long horizon = after(oldestMillis, cut.windowMillis);
      Unread unread = group.stream().map(this::unreadOf).reduce(Unread.NOTHING, Unread::plus);
      if (unread.fullMillis() >= oldestMillis && unread.fullMillis() < horizon) {
        cut = cut.narrowedTo(unread);
        horizon = cut.horizonMillis;
      } else if (group.size() > 1 && unread.nearMillis() != SourceReader.UNLIMITED) {
        // Permits keep the window small, and readers with too few buffers crawl in a small one.
        horizon = Math.max(horizon, unread.nearMillis());
      }
      long lagMillis = Math.max(cut.windowMillis, behindMillis);
      if (group.size() == 1
          ? oldestMillis >= nowMillis - lagMillis
          : group.stream().noneMatch(source -> isBehind(source, lagMillis))) {
        // Nobody is behind. A limit would only hold back producers whose clocks run fast.
        return SourceReader.UNLIMITED;
      }
      nextCuts.put(group, cut);
      return horizon;
    }

    /** Workers read sources with equal horizons in step, which must not happen by chance. */
    private long unshared(long horizon) {
      long own = horizon;
      while (own != SourceReader.UNLIMITED && !usedHorizons.add(own)) {
        own++;
      }
      return own;
    }

    /** A record from the future does not tell how long it has waited, but the log's ends do. */
    private boolean isBehind(RelationId source, long byMillis) {
      long oldestMillis = oldestOf(source);
      return oldestMillis != SourceReader.UNLIMITED
          && (oldestMillis > nowMillis ? completeMillis(source) : oldestMillis)
              < nowMillis - byMillis;
    }

    private Cut next(@Nullable Cut last, long oldestMillis) {
      boolean isReached = last != null && last.isReached(oldestMillis);
      if (last != null && !isReached && last.epochs < epochsPerCut) {
        return last.again();
      }
      long window = Math.max(MIN_WINDOW_MILLIS, last == null ? 0 : last.nextWindow(oldestMillis));
      return new Cut(after(oldestMillis, window), window, isReached, 1);
    }
  }

  /** A record's time may be any number. */
  private static long after(long millis, long windowMillis) {
    return Math.min(millis, SourceReader.UNLIMITED - windowMillis) + windowMillis;
  }

  /** Returns the sets of sources that published views tie together. */
  public List<SortedSet<RelationId>> groups(Catalog catalog) {
    if (catalog.version() != groupedVersion) {
      groupedVersion = catalog.version();
      Map<RelationId, RelationId> towardsFirst = new TreeMap<>();
      for (Relation.View view : catalog.views().filter(each -> !each.building()).toList()) {
        for (RelationId input : view.reads()) {
          RelationId one = first(towardsFirst, view.id());
          RelationId other = first(towardsFirst, input);
          towardsFirst.put(
              one.compareTo(other) > 0 ? one : other, one.compareTo(other) > 0 ? other : one);
        }
      }
      Map<RelationId, SortedSet<RelationId>> byFirst = new TreeMap<>();
      for (Relation.Source source : catalog.sources()) {
        if (catalog.hasPublishedReader(source.id())) {
          byFirst
              .computeIfAbsent(first(towardsFirst, source.id()), _ -> new TreeSet<>())
              .add(source.id());
        }
      }
      groups = List.copyOf(byFirst.values());
    }
    return groups;
  }

  private static RelationId first(Map<RelationId, RelationId> towardsFirst, RelationId member) {
    RelationId at = member;
    for (RelationId next = towardsFirst.get(at);
        next != null && !next.equals(at);
        next = towardsFirst.get(at)) {
      at = next;
    }
    return at;
  }
}
