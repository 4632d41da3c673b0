package io.tidemark.coordinator.pacing;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.cuts.Cuts;
import io.tidemark.coordinator.pacing.SourceAlignment.Standing;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.progress.SlotOrders;
import io.tidemark.protocol.Assignment;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochPlan.Feed;
import io.tidemark.protocol.EpochPlan.Pace;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Ends the epochs of a backlog on {@link Cuts}, so that views over several sources can be read all
 * through it. Sources that keep up get no ends, which would only delay their events. It lasts a
 * generation. See journal/pacing-by-cuts.md.
 */
public final class CutPacing {
  /** Sources do not go out or come back at one instant. They wait this long for each other. */
  private static final long AWAITED_NANOS = Duration.ofSeconds(2).toNanos();

  private final Clock clock;
  private final SourceWatch watch;
  private final Cuts cuts;
  private final ReadingCapacity capacity;
  private final SourceBacklogs backlogs;
  private final SourceAlignment alignment;
  private final Shortfalls shortfalls = new Shortfalls();

  /** How many offsets of each partition the last epoch that has committed has passed. */
  private final Map<RelationId, long[]> lastRead = new HashMap<>();

  /** When each epoch that has yet to commit was planned, by the wall clock. */
  private final Map<Long, Long> plannedMillis = new HashMap<>();

  /** The sources of which the last epoch that has committed had what there was at its plan. */
  private final Set<RelationId> keptUp = new HashSet<>();

  /** The ends of the last plan. */
  private Map<RelationId, long[]> lastEnds = Map.of();

  /** Its {@linkplain Stride#bases bases}. */
  private Map<RelationId, long[]> lastBases = Map.of();

  /** The sources of which the last plan has left some of the backlog. */
  private Set<RelationId> unfinished = Set.of();

  private Set<RelationId> withHeaviest = Set.of();

  /** When a plan last found each source paused, stopped or unreachable. */
  private final Map<RelationId, Long> outNanos = new HashMap<>();

  /** When each last went out in the middle of a backlog. */
  private final Map<RelationId, Long> leftNanos = new HashMap<>();

  public CutPacing(
      Clock clock,
      SourceWatch watch,
      Cuts cuts,
      ReadingCapacity capacity,
      SourceBacklogs backlogs) {
    this.clock = clock;
    this.watch = watch;
    this.cuts = cuts;
    this.capacity = capacity;
    this.backlogs = backlogs;
    alignment = new SourceAlignment(backlogs);
  }

  /** Returns whether the last plan has set any ends. */
  public boolean isPacing() {
    return !lastEnds.isEmpty();
  }

  /** Returns the sources that the last plan has ended on one cut with the heaviest. */
  public Set<RelationId> inStepWithHeaviest() {
    return withHeaviest;
  }

  /** Learns from an epoch that commits how far its readers got. */
  public void committed(
      EpochPlan plan,
      Assignment assignment,
      List<EpochResult> results,
      CommittedEpoch previous,
      CommittedEpoch epoch) {
    List<NodeId> members = assignment.memberNodes();
    double[] passed = new double[members.size()];
    lastRead.clear();
    keptUp.clear();
    long healthyMillis =
        requireNonNull(plannedMillis.remove(plan.stamp().epoch()))
            - assignment.timings().healthyLagMillis();
    shortfalls.retain(epoch.sources().keySet());
    for (Feed feed : plan.feeds()) {
      SourceProgress after = requireNonNull(epoch.sources().get(feed.source()));
      if (after.completeMillis() >= healthyMillis) {
        keptUp.add(feed.source());
      }
      long[] offsets = after.offsets();
      SourceProgress before = previous.sources().get(feed.source());
      long[] from = before == null ? feed.starts() : Offsets.later(feed.starts(), before.offsets());
      long[] read = Offsets.between(from, offsets);
      lastRead.put(feed.source(), read);
      // A position in PostgreSQL's log counts bytes.
      if (!(feed.orders() instanceof SlotOrders)) {
        LaneShares.addByMember(feed, read, passed);
      }
      shortfalls.observe(plan, feed, offsets, watch.found(feed.source()), clock.nanos());
    }
    for (int m = 0; m < passed.length; m++) {
      capacity.observe(members.get(m), (long) passed[m], results.get(m).effort());
    }
  }

  /**
   * Returns the feeds of the next epoch, with ends for those that need them.
   *
   * @param running the sources that have views, and are neither paused nor stopped
   */
  public List<Feed> pace(
      long epoch,
      List<Feed> feeds,
      Catalog catalog,
      Map<RelationId, SourceProgress> progress,
      Set<RelationId> running,
      Backpressure backpressure,
      Assignment assignment,
      int eventBudget) {
    Round round = new Round(catalog, progress, running, eventBudget);
    long nowMillis = clock.wallMillis();
    plannedMillis.put(epoch, nowMillis);
    for (Feed feed : feeds) {
      long lagMillis = assignment.timings().pacedLagMillis(keptUp.contains(feed.source()));
      round.add(feed, backpressure.holds(feed.source()), nowMillis - lagMillis);
    }
    outNanos.keySet().retainAll(round.feeds.keySet());
    leftNanos.keySet().retainAll(round.out);
    round.pace(new LaneShares(capacity.offsets(assignment.memberNodes(), eventBudget), lastRead));
    lastEnds = round.ends;
    lastBases = round.bases;
    unfinished = round.full;
    withHeaviest = round.withHeaviest;
    return List.copyOf(round.feeds.values());
  }

  /** The planning of one epoch. */
  private final class Round {
    final Catalog catalog;
    final Map<RelationId, SourceProgress> progress;
    final Set<RelationId> running;
    final int eventBudget;
    final Map<RelationId, Feed> feeds = new LinkedHashMap<>();
    final Map<RelationId, Standing> standings = new HashMap<>();
    final Set<RelationId> out = new HashSet<>();
    final Map<RelationId, long[]> ends = new HashMap<>();
    final Map<RelationId, long[]> bases = new HashMap<>();
    final Set<RelationId> full = new HashSet<>();
    Set<RelationId> withHeaviest = Set.of();

    Round(
        Catalog catalog,
        Map<RelationId, SourceProgress> progress,
        Set<RelationId> running,
        int eventBudget) {
      this.progress = progress;
      this.catalog = catalog;
      this.running = running;
      this.eventBudget = eventBudget;
    }

    /** A source that is being brought level with another must neither wait nor be waited for. */
    void add(Feed feed, boolean isHeld, long recentMillis) {
      RelationId source = feed.source();
      feeds.put(source, feed);
      if (!running.contains(source) || watch.isUnreachable(source)) {
        out.add(source);
        outNanos.put(source, clock.nanos());
        if (unfinished.contains(source)) {
          leftNanos.put(source, clock.nanos());
        }
        return;
      }
      SourceMonitor.Found log = watch.found(source);
      boolean hasUnread = log == null || !Offsets.behind(feed.starts(), log.ends()).isEmpty();
      if (isHeld
          ? hasUnread
          : feed.reading() && feed.ends() == null && !shortfalls.isStalled(source)) {
        SourceProgress own = requireNonNull(progress.get(source));
        long first = cuts.firstWith(List.of(source), 0);
        standings.put(
            source,
            new Standing(
                Math.max(reached(source), Math.min(first - 1, cuts.lastNumber())),
                Math.min(cuts.holding(source, own), cuts.lastNumber() + 1),
                unfinished.contains(source) || (hasUnread && own.completeMillis() < recentMillis),
                isHeld,
                lastEnds.containsKey(source)));
      }
    }

    void pace(LaneShares shares) {
      List<SortedSet<RelationId>> parties = alignment.parties(catalog, standings);
      parties.forEach(party -> shares.add(feedsOf(party), isCritical(party), isBehind(party)));
      Map<RelationId, List<RelationId>> awaited = awaited();
      for (SortedSet<RelationId> party : parties) {
        List<RelationId> read = party.stream().filter(id -> !of(id).isHeld()).toList();
        List<RelationId> waitedFor =
            Stream.concat(
                    party.stream().filter(id -> of(id).isHeld()),
                    read.stream().flatMap(id -> awaited.getOrDefault(id, List.of()).stream()))
                .toList();
        if (!read.isEmpty()
            && (!waitedFor.isEmpty()
                || (isBehind(party) && (party.size() > 1 || hasWatermark(party.first()))))) {
          pace(read, waitedFor, shares.of(feedsOf(party), isCritical(party)), isCritical(party));
        }
      }
    }

    private void pace(
        List<RelationId> read, List<RelationId> waitedFor, double[] shares, boolean isCritical) {
      List<Feed> own = feedsOf(read);
      Stride last =
          new Stride(
              own.stream()
                  .map(feed -> Offsets.later(feed.starts(), known(lastEnds, feed)))
                  .toList(),
              own.stream()
                  .map(feed -> Offsets.extend(known(lastBases, feed), feed.starts()))
                  .toList(),
              read.stream().anyMatch(unfinished::contains));
      // A partition that rests between two readers would fall short of any new ends.
      boolean keepsEnds =
          eventBudget == 0
              || read.stream().anyMatch(shortfalls::isShort)
              || own.stream()
                  .anyMatch(feed -> IntStream.of(feed.readers()).anyMatch(r -> r == Feed.NOBODY));
      Stride stride = keepsEnds ? last : last.next(own, cutsAhead(read, waitedFor), shares);
      boolean waits = eventBudget == 0 || (!waitedFor.isEmpty() && !stride.isFull());
      for (int s = 0; s < own.size(); s++) {
        long[] offsets = stride.ends().get(s);
        ends.put(read.get(s), offsets);
        bases.put(read.get(s), stride.bases().get(s));
        feeds.put(
            read.get(s),
            own.get(s).paced(offsets, waits ? Pace.WAITING : Pace.CATCHING_UP, isCritical));
      }
      if (stride.isFull()) {
        full.addAll(read);
      }
      if (backlogs.heaviest().filter(read::contains).isPresent()) {
        withHeaviest = Set.copyOf(read);
      }
    }

    private static long[] known(Map<RelationId, long[]> offsets, Feed feed) {
      return offsets.getOrDefault(feed.source(), feed.starts());
    }

    /** Where the logs have not been seen together, their last known ends stand in for a cut. */
    private Iterator<List<long[]>> cutsAhead(List<RelationId> read, List<RelationId> waitedFor) {
      long last = waitedFor.stream().mapToLong(this::reached).min().orElse(cuts.lastNumber());
      long reached = read.stream().mapToLong(this::reached).min().orElseThrow();
      long first = cuts.firstWith(read, reached + 1);
      if (first != Cuts.FUTURE || !waitedFor.isEmpty()) {
        return LongStream.iterate(first, n -> n <= last, n -> cuts.after(read, n))
            .mapToObj(n -> read.stream().map(id -> requireNonNull(cuts.endsAt(id, n))).toList())
            .iterator();
      }
      List<long[]> seen =
          read.stream()
              .flatMap(id -> Stream.ofNullable(watch.found(id)))
              .map(SourceMonitor.Found::ends)
              .toList();
      return Stream.of(seen).filter(all -> all.size() == read.size()).iterator();
    }

    /** Returns, for each source, those of its group that are out and that it still waits for. */
    private Map<RelationId, List<RelationId>> awaited() {
      Map<RelationId, List<RelationId>> awaited = new HashMap<>();
      for (SortedSet<RelationId> group : alignment.groups(catalog)) {
        List<RelationId> gone = group.stream().filter(out::contains).toList();
        List<RelationId> justGone = gone.stream().filter(id -> isRecent(leftNanos, id)).toList();
        group.forEach(source -> awaited.put(source, isRecent(outNanos, source) ? gone : justGone));
      }
      return awaited;
    }

    private boolean isRecent(Map<RelationId, Long> nanos, RelationId source) {
      Long then = nanos.get(source);
      return then != null && clock.nanos() - then < AWAITED_NANOS;
    }

    private long reached(RelationId source) {
      return cuts.reached(source, requireNonNull(progress.get(source)));
    }

    /** The partitions of such a source must go on together, even if no view ties it to another. */
    private boolean hasWatermark(RelationId source) {
      return Watermark.isIn(catalog.get(source))
          && requireNonNull(feeds.get(source)).starts().length > 1;
    }

    private boolean isBehind(Set<RelationId> party) {
      return party.stream().anyMatch(id -> of(id).isBehind() && !of(id).isHeld());
    }

    private boolean isCritical(Set<RelationId> party) {
      return feedsOf(party).stream().anyMatch(Feed::isCritical);
    }

    private List<Feed> feedsOf(Collection<RelationId> sources) {
      return sources.stream().map(id -> requireNonNull(feeds.get(id))).toList();
    }

    private Standing of(RelationId source) {
      return requireNonNull(standings.get(source));
    }
  }
}
