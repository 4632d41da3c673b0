package io.tidemark.coordinator.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.epochs.Coverage.Move;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Upserts;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Has the shards look, in one epoch, for keys that a move between upsert sources would bring back.
 */
final class KeyComparison {
  private static final long UNPLANNED = Long.MAX_VALUE;

  private final List<Move> moves;
  private long plannedEpoch = UNPLANNED;
  private @Nullable List<Move> reviving;

  KeyComparison(List<Move> moves) {
    this.moves = moves;
  }

  /** In a single partition, compaction removes a key's records before its delete. */
  static boolean isNeeded(Catalog catalog, Move move, CommittedEpoch epoch) {
    SourceProgress read = requireNonNull(epoch.sources().get(move.to()));
    return Upserts.feed(catalog.get(move.from()))
        && Upserts.feed(catalog.get(move.to()))
        && read.offsets().length > 1
        && read.holes() != null
        && read.holes().compacted();
  }

  boolean isPlanned() {
    return plannedEpoch != UNPLANNED;
  }

  /** Returns the sources that one is to be compared with in an epoch that is being planned. */
  List<RelationId> plan(RelationId source, long epoch) {
    plannedEpoch = Math.min(plannedEpoch, epoch);
    return moves.stream()
        .filter(move -> epoch == plannedEpoch && move.to().equals(source))
        .map(Move::from)
        .toList();
  }

  void note(long epoch, List<EpochResult> results) {
    if (epoch == plannedEpoch) {
      reviving =
          moves.stream()
              .filter(
                  move -> results.stream().anyMatch(each -> each.reviving().contains(move.to())))
              .toList();
    }
  }

  /** Returns the moves that may bring keys back, once that is known. */
  Optional<List<Move>> reviving() {
    return Optional.ofNullable(reviving);
  }
}
