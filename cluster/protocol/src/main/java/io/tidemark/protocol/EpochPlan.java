package io.tidemark.protocol;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ThrottledViews;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What workers do in one epoch.
 *
 * @param catalog the definitions, or null if they are those of the epoch before
 * @param eventBudget how many live events each lane may read at most
 * @param deadlineNanos how long a worker's stages should take in all; what can wait then does
 * @param freeDiskShare how much of the fullest worker's disk is free
 * @param freeDiskBytes how much tables may still grow on the worker that has the least room
 * @param isReserveLow whether some worker must keep the rest of its reserve for freeing space
 * @param watermarks for the sources that have one
 */
@RecordBuilder
public record EpochPlan(
    Stamp stamp,
    @Nullable Catalog catalog,
    int eventBudget,
    long deadlineNanos,
    double freeDiskShare,
    long freeDiskBytes,
    boolean isReserveLow,
    List<Feed> feeds,
    List<Load> loads,
    ThrottledViews caution,
    SortedMap<RelationId, WatermarkPlan> watermarks)
    implements EpochPlanBuilder.With {
  /** Makes a plan for warming up, which writes nothing to a disk. */
  public EpochPlan(
      Stamp stamp, @Nullable Catalog catalog, int eventBudget, List<Feed> feeds, List<Load> loads) {
    this(
        stamp,
        catalog,
        eventBudget,
        Long.MAX_VALUE,
        1,
        Long.MAX_VALUE,
        false,
        feeds,
        loads,
        ThrottledViews.NONE,
        Collections.emptySortedMap());
  }

  /** Returns this plan for an epoch that will never close, so that readers stay where they are. */
  public EpochPlan withoutEvents() {
    return withEventBudget(0);
  }

  /** Returns whether the epoch is a step through a backlog, after which the next is due at once. */
  public boolean isCatchingUp() {
    return feeds.stream().anyMatch(feed -> feed.pace() == Pace.CATCHING_UP);
  }

  /** Returns the positions of the members that have partitions. */
  public BitSet readers() {
    return readersOf(feeds);
  }

  /** Does the same for a plan that is still being made. */
  public static BitSet readersOf(List<Feed> feeds) {
    BitSet all = new BitSet();
    for (Feed feed : feeds) {
      for (int reader : feed.readers()) {
        if (reader != Feed.NOBODY) {
          all.set(reader);
        }
      }
    }
    return all;
  }

  /** Returns the largest {@linkplain Replay#budget budget} of a replay, or 0. */
  public int replayBudget() {
    return feeds.stream()
        .flatMap(feed -> feed.distinctReplays().stream())
        .mapToInt(Replay::budget)
        .max()
        .orElse(0);
  }

  /** Returns the watermark that a view's operators have of a source. */
  public long watermarkOf(RelationId view, RelationId source) {
    WatermarkPlan plan = watermarks.get(source);
    return plan == null ? Watermark.NONE : plan.views().getOrDefault(view, Watermark.NONE);
  }

  /** Returns this plan with those of some definitions that may run. */
  public EpochPlan withRunnable(Catalog definitions) {
    return withCatalog(caution.runnable(definitions));
  }

  /** How an epoch's reading of a source ends. */
  public enum Pace {
    /** At the barrier, wherever its readers then are. */
    FREE,

    /** At its ends, which readers go on to even after the barrier. A backlog lies behind them. */
    CATCHING_UP,

    /** At its ends likewise. It waits there for something that more CPU time would not bring. */
    WAITING
  }

  /**
   * One source.
   *
   * @param readers for each partition, the position of its reader among the members, or {@link
   *     #NOBODY}
   * @param starts for each partition, the offset to go on from unless the reader is further
   * @param ends the offsets not to pass, or null; partitions past its end stand still
   * @param reading false while the source is paused, has failed, or has no view
   * @param reservedEvents how many events a lane may still read once heavier sources have used up
   *     its budget or its room
   * @param isCritical whether a critical view waits for its events
   * @param orders what its connector tells its readers
   * @param listsStoredRejections whether the shards are to report its rejected events
   * @param distinctReplays those of the new views that read this source
   */
  public record Feed(
      RelationId source,
      String identity,
      int[] readers,
      long[] starts,
      long @Nullable [] ends,
      boolean reading,
      int reservedEvents,
      Pace pace,
      boolean isCritical,
      ReaderOrders orders,
      boolean listsStoredRejections,
      List<Replay> distinctReplays) {
    /** The reader of a partition that rests on its way from one member to another. */
    public static final int NOBODY = -1;

    /** Returns the same with ends that the epoch has to reach. */
    public Feed paced(long[] offsets, Pace how, boolean critical) {
      return new Feed(
          source,
          identity,
          readers,
          starts,
          offsets,
          reading,
          reservedEvents,
          how,
          critical,
          orders,
          listsStoredRejections,
          distinctReplays);
    }

    /** Returns a replay for each new view. */
    public List<Replay> replays() {
      return distinctReplays.isEmpty()
          ? distinctReplays
          : distinctReplays.stream().flatMap(Replay::forEachView).toList();
    }
  }

  /**
   * A new view reads a source for itself, from these offsets, until it meets the live reader.
   *
   * @param budget how many events each lane may read for it; with 0 it stands still
   * @param outpacesLive whether it may also read two for each live one
   * @param wholeBefore the view fails if the log has lost an event before these offsets
   * @param others the further views of which all this holds, so that it is sent once
   */
  public record Replay(
      RelationId view,
      long[] starts,
      int budget,
      boolean outpacesLive,
      long[] wholeBefore,
      Judging judging,
      List<RelationId> others) {
    public Replay(RelationId view, long[] starts, int budget, long[] wholeBefore, Judging judging) {
      this(view, starts, budget, true, wholeBefore, judging, List.of());
    }

    /** Returns the same with at most this budget. */
    public Replay limitedTo(int events, boolean mayOutpaceLive) {
      return new Replay(
          view, starts, Math.min(budget, events), mayOutpaceLive, wholeBefore, judging, others);
    }

    /** Merges the neighbours among replays of single views that differ only in the view. */
    public static List<Replay> distinct(List<Replay> replays) {
      List<Replay> distinct = new ArrayList<>();
      for (Replay next : replays) {
        if (!distinct.isEmpty() && distinct.getLast().isLike(next)) {
          distinct.getLast().others.add(next.view);
        } else {
          distinct.add(next.of(next.view, new ArrayList<>()));
        }
      }
      return distinct;
    }

    private boolean isLike(Replay other) {
      return budget == other.budget
          && outpacesLive == other.outpacesLive
          && Arrays.equals(starts, other.starts)
          && Arrays.equals(wholeBefore, other.wholeBefore)
          && judging.rejected.equals(other.judging.rejected)
          && Arrays.equals(judging.judgedBefore, other.judging.judgedBefore)
          && Arrays.equals(judging.auditedFrom, other.judging.auditedFrom);
    }

    private Stream<Replay> forEachView() {
      return Stream.concat(Stream.of(view), others.stream()).map(each -> of(each, List.of()));
    }

    private Replay of(RelationId first, List<RelationId> rest) {
      return new Replay(first, starts, budget, outpacesLive, wholeBefore, judging, rest);
    }
  }

  /**
   * What a replay knows of how its source has judged the events.
   *
   * @param rejected those that it has rejected before the offsets {@code judgedBefore}
   * @param auditedFrom see {@link ReplayAudit#from}; null if the view may differ from its source
   */
  public record Judging(
      RejectedOffsets rejected, long[] judgedBefore, long @Nullable [] auditedFrom) {
    public static final Judging NONE = new Judging(RejectedOffsets.NONE, new long[0], null);

    public RejectedOffsets.Verdict verdictOn(int partition, long offset) {
      return partition < judgedBefore.length && offset < judgedBefore[partition]
          ? rejected.verdictOn(partition, offset)
          : RejectedOffsets.Verdict.UNKNOWN;
    }

    public boolean acceptsAll(int partition, long from, long to) {
      return partition < judgedBefore.length
          && to <= judgedBefore[partition]
          && rejected.acceptsAll(partition, from, to);
    }
  }

  /** A new view has loaded the shards below {@code from}, and now loads those below {@code to}. */
  public record Load(RelationId view, int from, int to) {}
}
