package io.tidemark.coordinator.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.coordinator.pacing.Measures.Claim;
import io.tidemark.coordinator.pacing.Measures.Kind;
import io.tidemark.coordinator.pacing.Measures.Times;
import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.protocol.Timings;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How an epoch's time is spent. It follows from {@link Measures} alone, and never from the last
 * allocation, so reports that come late cannot make it swing. See journal/steering-by-prices.md.
 *
 * @param laneEvents how many live events each lane may read
 * @param deadlineNanos how long a worker's stages should take
 * @param length how long the epoch stays open at least, unless somebody waits for it
 * @param mayQueue whether it may close before the one before has sealed
 * @param mayHurry whether a step from cut to cut may close at once, and wait on the workers
 * @param rows for each {@link Claim}, in the unit of its price
 * @param outpacing the builds whose replays may also read two events for each live one
 * @param loadShards how many shards of stored tables each new view loads
 * @param yields whether work that can wait gets next to nothing
 */
public record Allocation(
    int laneEvents,
    long deadlineNanos,
    Duration length,
    boolean mayQueue,
    boolean mayHurry,
    Map<RelationId, Long> rows,
    Set<RelationId> outpacing,
    int loadShards,
    boolean yields) {
  /** How long a lane may usually take over an epoch's events. */
  static final double AIM_NANOS = (double) MILLISECONDS.toNanos(400);

  /** That time while it would delay views that have no part in those events. */
  private static final double BYSTANDERS_AIM_NANOS = (double) MILLISECONDS.toNanos(250);

  /** Whatever else takes an epoch's time, events stop well before it would be given up. */
  private static final double LONGEST_NANOS = (double) PlacementLimits.WORK_PATIENCE.toNanos() / 2;

  /** Work that can wait always gets one part in so many of an epoch, and leaves one free. */
  private static final int PARTS = 4;

  /** A lane tries so many events of unknown cost. A fixed cost must not leave it fewer either. */
  private static final int FEWEST_EVENTS = 250;

  private static final int FIRST_SHARDS = 4;

  /** Works the allocation out. */
  static Allocation of(Measures now) {
    Timings timings = now.timings();
    Times times = now.times();
    double fixed = Math.min(times.fixedNanos(), LONGEST_NANOS / 3);
    // Once freshness is lost, long epochs pay: they write fewer rows for each event, and wait less.
    double lost =
        now.hasBystanders() || !timings.isBehind(now.lagMillis())
            ? 0
            : (double) MILLISECONDS.toNanos(now.lagMillis()) / Timings.EPOCHS_IN_FLIGHT;
    double affordable = Math.min(lost, 2 * Math.max(AIM_NANOS, fixed));
    double aim =
        Math.max(
            now.hasBystanders() ? BYSTANDERS_AIM_NANOS : AIM_NANOS, Math.max(fixed, affordable));
    boolean isFarBehind = timings.isFarBehind(now.lagMillis());
    int events =
        Math.clamp(
            Math.min(
                Math.max(now.events().trustedRowsIn(aim), worthwhileRows(now.events(), lost)),
                now.elapsed().rowsIn(LONGEST_NANOS)),
            now.events().floor(isFarBehind ? PlacementLimits.LEAST_LANE_EVENTS : FEWEST_EVENTS),
            mostRows(now.events()));
    long deadline = timings.overhead().toNanos() + (long) Math.max(AIM_NANOS, aim);

    // Replicas catch up in the last part of a commit's time, which the next epoch can overlap.
    double unqueued =
        Math.min(allButAPart(times.commitNanos()), (double) longestNanos(now, deadline));
    // An epoch that is full takes in nothing more, so keeping it open would lower the rate.
    double filling =
        Math.min(Math.min(AIM_NANOS, events * now.events().nanosPerRow()), times.fullNanos());
    double usual = Math.max((double) timings.epoch().toNanos(), Math.min(thrifty(times), filling));
    double length = Math.max(usual, Math.max(unqueued, Math.min(affordable, filling)));

    double least = times.workNanos() / PARTS;
    Map<RelationId, Double> shares =
        divide(
            now.isCatchingUp()
                ? least / now.lanes()
                : Math.max(least, allButAPart(aim) - times.eventsNanos()),
            now.claims().stream()
                .filter(claim -> !(claim.isBuild() && now.isCatchingUp()))
                .toList());
    Map<RelationId, Long> rows = new HashMap<>();
    Set<RelationId> outpacing = new HashSet<>();
    double ofBuilds = 0;
    for (Claim claim : now.claims()) {
      double nanos = shares.getOrDefault(claim.id(), 0.0);
      rows.put(claim.id(), rowsOf(claim, nanos, now.isCatchingUp()));
      if (claim.kind() == Kind.CHEAP_BUILD) {
        outpacing.add(claim.id());
      }
      ofBuilds += claim.isBuild() ? nanos : 0;
    }
    int shards =
        now.shards().isKnown()
            ? Math.clamp(now.shards().trustedRowsIn(ofBuilds), 1, Integer.MAX_VALUE)
            : FIRST_SHARDS;
    return new Allocation(
        events,
        deadline,
        Duration.ofNanos((long) length),
        // A queue drains by itself if epochs are mostly quick. Otherwise it would only add its
        // wait.
        times.workNanos() < usual || (isFarBehind && !now.hasBystanders()),
        !now.hasBystanders(),
        rows,
        outpacing,
        now.isCatchingUp() ? 0 : shards,
        now.isCatchingUp());
  }

  /**
   * Lanes that spend over a part of their time on events get longer epochs, in which a busy key is
   * written once for more of them. Beyond the limit, their bursts would delay queries. See
   * journal/epoch-length.md.
   */
  private static double thrifty(Times times) {
    return Math.min(PARTS * times.eventsNanos(), (double) Timings.DIRECT.longestEpoch().toNanos());
  }

  /** Rows as cheap as those of Parquet files would leave a lane idle under the usual ceiling. */
  private static int mostRows(Price price) {
    int usual = PlacementLimits.MOST_LANE_EVENTS;
    return Math.clamp(price.trustedRowsIn(AIM_NANOS / PARTS), usual, PARTS * usual);
  }

  private static long rowsOf(Claim claim, double nanos, boolean yields) {
    if (!claim.isBuild()) {
      return Math.max(claim.price().rowsIn(nanos), worthwhileRows(claim.price(), 0));
    }
    int least =
        claim.kind() == Kind.CHEAP_BUILD ? PlacementLimits.LEAST_LANE_EVENTS : FEWEST_EVENTS;
    return yields
        ? 0
        : Math.clamp(
            Math.max(claim.price().trustedRowsIn(nanos), worthwhileRows(claim.price(), 0)),
            claim.price().floor(least),
            mostRows(claim.price()));
  }

  /**
   * Work whose fixed cost exceeds its share would otherwise get ever fewer rows, and take as long.
   * Its rows get a part of its time, or up to two thirds if freshness is lost anyway.
   */
  private static long worthwhileRows(Price price, double lostNanos) {
    double fixed = price.fixedNanos();
    return price.rowsBeyondFixedIn(Math.clamp(lostNanos, fixed / (PARTS - 1), 2 * fixed));
  }

  /** Paced views lengthen an epoch's work on purpose. */
  private static long longestNanos(Measures now, long deadlineNanos) {
    return Math.max(
        now.timings().longestEpoch().toNanos(),
        now.claims().stream().allMatch(Claim::isBuild) ? 0 : deadlineNanos);
  }

  private static double allButAPart(double nanos) {
    return nanos - nanos / PARTS;
  }

  /**
   * Divides some time by weight. A claim that wants less than its share may still use all of that,
   * and the others count on what it leaves.
   */
  private static Map<RelationId, Double> divide(double nanos, List<Claim> claims) {
    Map<RelationId, Double> shares = new HashMap<>();
    double left = nanos;
    double weights = claims.stream().mapToDouble(Claim::weight).sum();
    for (Claim claim :
        claims.stream()
            .sorted(Comparator.comparingDouble(each -> each.wantedNanos() / each.weight()))
            .toList()) {
      double share = left * claim.weight() / weights;
      shares.put(claim.id(), share);
      left -= Math.min(share, claim.wantedNanos());
      weights -= claim.weight();
    }
    return shares;
  }
}
