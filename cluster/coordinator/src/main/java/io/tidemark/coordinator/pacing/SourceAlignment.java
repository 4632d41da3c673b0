package io.tidemark.coordinator.pacing;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Ties;
import io.tidemark.plan.catalog.ViewPriority;
import io.tidemark.types.RelationId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides which sources are read together: those that views tie to each other.
 *
 * <p>A source that has no part in the others' backlog goes on for the views that do not need them,
 * unless a critical view ties it to them. The views over both cannot be read until that ends.
 */
final class SourceAlignment {
  /** A source that comes to a backlog so many cuts ahead would wait for too long. */
  private static final int FAR_AHEAD_CUTS = 10;

  private final SourceBacklogs backlogs;

  /** The sources that the last epoch let go on without the rest of their group. */
  private Set<RelationId> released = Set.of();

  private List<SortedSet<RelationId>> groups = List.of();
  private long groupedVersion = -1;

  /**
   * Where a source stands at the latest commit.
   *
   * @param reached the last cut that it has read whole
   * @param holding the first cut that has all that it has read
   * @param isBehind whether its log has more, which has waited for longer than in a healthy cluster
   * @param isHeld whether it waits for a view or for disk space
   * @param wasPaced whether the last plan gave it ends
   */
  record Standing(long reached, long holding, boolean isBehind, boolean isHeld, boolean wasPaced) {}

  SourceAlignment(SourceBacklogs backlogs) {
    this.backlogs = backlogs;
  }

  /**
   * Returns the sets of sources that the next epoch reads together.
   *
   * @param standings those of the sources that may hold others back
   */
  List<SortedSet<RelationId>> parties(Catalog catalog, Map<RelationId, Standing> standings) {
    Round round = new Round(catalog, standings);
    List<SortedSet<RelationId>> parties = new ArrayList<>();
    Set<RelationId> nextReleased = new HashSet<>();
    for (SortedSet<RelationId> group : groups(catalog)) {
      SortedSet<RelationId> rest = new TreeSet<>(group);
      rest.retainAll(standings.keySet());
      while (!rest.isEmpty()) {
        SortedSet<RelationId> free = round.freeAmong(rest);
        rest.removeAll(free);
        parties.add(rest);
        nextReleased.addAll(free);
        rest = free;
      }
    }
    released = nextReleased;
    return parties;
  }

  /** The planning of one epoch. */
  private final class Round {
    final Catalog catalog;
    final Map<RelationId, Standing> standings;

    Round(Catalog catalog, Map<RelationId, Standing> standings) {
      this.catalog = catalog;
      this.standings = standings;
    }

    /** Returns the sources that go on without the others. It never has them all. */
    SortedSet<RelationId> freeAmong(SortedSet<RelationId> group) {
      List<RelationId> late =
          group.stream().filter(id -> of(id).isBehind || of(id).isHeld).toList();
      if (late.isEmpty() || group.size() == 1) {
        return new TreeSet<>();
      }
      RelationId last = hindrance(late, group);
      Set<RelationId> sharing = new HashSet<>(group);
      sharing.removeIf(id -> !id.equals(last) && hasNoPartIn(id, last));
      // One that would keep up with its few events waits only so that some view can be read.
      Set<RelationId> kept = new HashSet<>(sharing);
      kept.removeIf(
          id -> !id.equals(last) && backlogs.lasts(last) && backlogs.isBystander(id, last));
      SortedSet<RelationId> views = readersOf(group);
      addTied(kept, views, view -> isCritical(view) || sharing.containsAll(rootsOf(view)));
      SortedSet<RelationId> free = new TreeSet<>();
      for (RelationId view : views) {
        List<RelationId> sources = new ArrayList<>(rootsOf(view));
        if (Ties.areWaivedIn(view, catalog)) {
          sources.removeAll(kept);
        }
        if (group.containsAll(sources) && Collections.disjoint(sources, kept)) {
          free.addAll(sources);
        }
      }
      addTied(free, views, this::isCritical);
      return free;
    }

    /**
     * Returns the source whose backlog the others may leave behind. One that is held comes first.
     * Otherwise it is the last and heaviest, except that critical ones do not count beside a rival,
     * or they would share the lanes with it for as long as it takes.
     */
    private RelationId hindrance(List<RelationId> late, Set<RelationId> group) {
      Comparator<RelationId> lastFirst =
          Comparator.<RelationId>comparingLong(id -> of(id).reached)
              .thenComparingLong(id -> -backlogs.events(id));
      Predicate<RelationId> isOutranked =
          id -> backlogs.lasts(id) && group.stream().anyMatch(other -> outranks(other, id));
      return late.stream()
          .filter(id -> of(id).isHeld)
          .min(lastFirst)
          .or(() -> late.stream().filter(isOutranked).min(lastFirst))
          .orElseGet(() -> Collections.min(late, lastFirst));
    }

    /**
     * Returns whether a source does not share another's backlog: it is far ahead, need not wait for
     * the same view, or has critical events.
     */
    private boolean hasNoPartIn(RelationId source, RelationId last) {
      Standing own = of(source);
      long lead = own.holding - of(last).reached;
      // One that was paced is ahead only of an epoch that fell short.
      return (released.contains(source) ? lead > 0 : !own.wasPaced && lead > FAR_AHEAD_CUTS)
          || (of(last).isHeld && !own.isHeld)
          || (backlogs.lasts(last) && outranks(source, last));
    }

    /** A critical source gains nothing by leaving a far lighter one behind. */
    private boolean outranks(RelationId source, RelationId other) {
      return catalog.hasCriticalReader(source)
          && !catalog.hasCriticalReader(other)
          && !backlogs.isFarLighter(other, source);
    }

    /** Adds the sources that the views which count tie to some others. */
    private void addTied(
        Set<RelationId> sources, Set<RelationId> views, Predicate<RelationId> counts) {
      List<RelationId> ties = views.stream().filter(counts).toList();
      Deque<RelationId> found = new ArrayDeque<>(sources);
      while (!found.isEmpty()) {
        RelationId source = found.remove();
        ties.stream()
            .flatMap(view -> Ties.in(view, source, catalog).stream())
            .filter(other -> standings.containsKey(other) && sources.add(other))
            .forEach(found::add);
      }
    }

    private boolean isCritical(RelationId view) {
      return catalog.hasPriority(view, ViewPriority.CRITICAL);
    }

    private SortedSet<RelationId> readersOf(Set<RelationId> sources) {
      return sources.stream()
          .flatMap(source -> catalog.inputs().readersOf(source).stream())
          .collect(Collectors.toCollection(TreeSet::new));
    }

    private List<RelationId> rootsOf(RelationId view) {
      return catalog.inputs().rootsOf(view).stream().filter(standings::containsKey).toList();
    }

    private Standing of(RelationId source) {
      return requireNonNull(standings.get(source));
    }
  }

  /** Returns the sets of sources that published views tie together. */
  List<SortedSet<RelationId>> groups(Catalog catalog) {
    if (catalog.version() != groupedVersion) {
      groupedVersion = catalog.version();
      SortedSet<RelationId> left = new TreeSet<>();
      catalog.sources().forEach(source -> left.add(source.id()));
      left.removeIf(source -> !catalog.hasPublishedReader(source));
      groups = new ArrayList<>();
      while (!left.isEmpty()) {
        groups.add(takeGroup(left, catalog));
      }
    }
    return groups;
  }

  private static SortedSet<RelationId> takeGroup(SortedSet<RelationId> left, Catalog catalog) {
    SortedSet<RelationId> group = new TreeSet<>();
    Set<RelationId> views = new HashSet<>();
    Deque<RelationId> found = new ArrayDeque<>(List.of(left.removeFirst()));
    while (!found.isEmpty()) {
      RelationId source = found.remove();
      group.add(source);
      for (RelationId view : catalog.inputs().readersOf(source)) {
        if (views.add(view)) {
          catalog.inputs().rootsOf(view).stream().filter(left::remove).forEach(found::add);
        }
      }
    }
    return group;
  }
}
