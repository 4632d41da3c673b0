package io.tidemark.coordinator.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.epochs.Coverage.Move;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Upserts;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has the shards look, in one epoch, for keys that a move between upsert sources would lose or
 * bring back.
 */
final class KeyComparison {
  private static final long UNPLANNED = Long.MAX_VALUE;

  private final List<Move> moves;
  private final Set<Move> withRows;
  private long plannedEpoch = UNPLANNED;
  private @Nullable List<Move> lacking;

  /**
   * Picks the moves that need it. In a single partition, compaction takes nothing but records that
   * no longer count.
   *
   * @param flawed those after which a view has rows with unknown values
   */
  KeyComparison(Catalog catalog, Set<Move> all, Set<Move> flawed, CommittedEpoch epoch) {
    moves = new ArrayList<>();
    withRows = new HashSet<>();
    for (Move move : all) {
      if (Upserts.feed(catalog.get(move.from())) && Upserts.feed(catalog.get(move.to()))) {
        long[] origins = requireNonNull(epoch.sources().get(move.from())).origins();
        SourceProgress read = requireNonNull(epoch.sources().get(move.to()));
        if (flawed.contains(move) || !Offsets.behind(origins, read.origins()).isEmpty()) {
          withRows.add(move);
        }
        if (withRows.contains(move)
            || (read.offsets().length > 1 && read.holes() != null && read.holes().compacted())) {
          moves.add(move);
        }
      }
    }
    lacking = moves.isEmpty() ? List.of() : null;
  }

  boolean isPlanned() {
    return plannedEpoch != UNPLANNED;
  }

  /** Returns the sources that one is to be compared with in an epoch that is being planned. */
  List<EpochPlan.Predecessor> plan(RelationId source, long epoch) {
    plannedEpoch = Math.min(plannedEpoch, epoch);
    return moves.stream()
        .filter(move -> epoch == plannedEpoch && move.to().equals(source))
        .map(move -> new EpochPlan.Predecessor(move.from(), withRows.contains(move)))
        .toList();
  }

  void note(long epoch, List<EpochResult> results) {
    if (epoch == plannedEpoch) {
      lacking =
          moves.stream()
              .filter(move -> results.stream().anyMatch(each -> each.lacking().contains(move.to())))
              .toList();
    }
  }

  /** Returns the moves that may lose keys or bring some back, once that is known. */
  Optional<List<Move>> lacking() {
    return Optional.ofNullable(lacking);
  }
}
