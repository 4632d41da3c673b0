package io.tidemark.coordinator.pacing;

import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Works out how many offsets of some sources each member will get through in an epoch, beside all
 * other sources. It foresees what the lanes do: critical sources go first, and the rest take turns.
 */
final class LaneShares {
  /** An epoch that falls short costs more than one that is not full. */
  private static final double PLANNED_SHARE = 0.8;

  /** Lanes keep this much free for the growth of what other sources lately took. */
  private static final double GROWTH = 1.25;

  /** Sources that are not critical may always have this part of an epoch. */
  private static final double LEAST_PART = 1.0 / 16;

  private final double[] capacities;
  private final Map<RelationId, long[]> lastRead;
  private final Rank critical;
  private final Rank normal;

  /** What the sources of one priority lately took of each member, and how many want more. */
  private final class Rank {
    final double[] taken = new double[capacities.length];
    int rivals;
  }

  /**
   * Begins with no sources.
   *
   * @param capacities in offsets, by member
   * @param lastRead how many offsets of each partition the last epoch has passed
   */
  LaneShares(double[] capacities, Map<RelationId, long[]> lastRead) {
    this.capacities = capacities;
    this.lastRead = lastRead;
    critical = new Rank();
    normal = new Rank();
  }

  /** Counts in some sources that are read together. */
  void add(List<EpochPlan.Feed> party, boolean isCritical, boolean isBehind) {
    Rank rank = isCritical ? critical : normal;
    addTaken(party, rank.taken);
    rank.rivals += isBehind ? 1 : 0;
  }

  /** Returns what to plan for sources that were counted in, by member. */
  double[] of(List<EpochPlan.Feed> party, boolean isCritical) {
    Rank rank = isCritical ? critical : normal;
    double[] own = new double[capacities.length];
    addTaken(party, own);
    double[] shares = new double[capacities.length];
    Arrays.setAll(
        shares,
        m -> {
          double room =
              isCritical
                  ? capacities[m]
                  : Math.max(
                      LEAST_PART * capacities[m], capacities[m] - GROWTH * critical.taken[m]);
          double left = room - GROWTH * (rank.taken[m] - own[m]);
          return PLANNED_SHARE * Math.max(room / Math.max(1, rank.rivals), left);
        });
    return shares;
  }

  private void addTaken(List<EpochPlan.Feed> party, double[] byMember) {
    party.forEach(
        feed -> addByMember(feed, lastRead.getOrDefault(feed.source(), new long[0]), byMember));
  }

  /** Adds a count for each of a source's partitions to that of its reader. */
  static void addByMember(EpochPlan.Feed feed, long[] counts, double[] byMember) {
    for (int p = 0; p < Math.min(counts.length, feed.readers().length); p++) {
      if (feed.readers()[p] != EpochPlan.Feed.NOBODY) {
        byMember[feed.readers()[p]] += (double) counts[p];
      }
    }
  }
}
