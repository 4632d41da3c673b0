package io.tidemark.plan.progress;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.plan.catalog.UnfilledReads;
import io.tidemark.plan.source.DecodingNotes;
import io.tidemark.plan.source.TailDoubt;
import io.tidemark.types.RelationId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a commit record keeps of a stream for its connector alone. The engine asks it only these
 * questions, whose default answers are those of a log that loses and changes nothing.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ConnectorState permits ConnectorState.OffsetsOnly, SlotState, TopicState {
  static ConnectorState none() {
    return new OffsetsOnly();
  }

  /** Returns the orders for a reader that goes on from the offsets, and may miss anything. */
  ReaderOrders ordersToGoOn();

  /**
   * Returns why a partition's log may have lost what was read, as of its last sighting, or null.
   */
  default @Nullable TailDoubt doubtAbout(int partition) {
    return null;
  }

  /** Returns whether some partition's log has lost what was read. */
  default boolean isTruncated() {
    return false;
  }

  /** Returns whether the log was ever seen to be free to remove records from its middle. */
  default boolean mayBeCompacted() {
    return false;
  }

  /** Returns whether any of its readers has passed over records that were removed so. */
  default boolean hasMetCompaction() {
    return false;
  }

  /** Returns whether the stream's stored rows may be wrong, and must not be served for now. */
  default boolean withholdsRows() {
    return false;
  }

  /** Returns whether the stream's tables have only a part of what has to be seen at once. */
  default boolean isHalfApplied() {
    return false;
  }

  /** Returns whether one of the stream's tables has been copied, and is level with the others. */
  default boolean hasRowsOf(RelationId table) {
    return false;
  }

  /** Returns the tables that are being copied again, since their changes may have been hidden. */
  default List<RelationId> tablesInDoubt() {
    return List.of();
  }

  /** Returns why a new table cannot be copied, or null. */
  default @Nullable String whyRefused(RelationId table) {
    return null;
  }

  /** See {@link io.tidemark.plan.source.LogHoles#droppedLargeValues}. */
  default boolean hasDroppedLargeValues() {
    return false;
  }

  default DecodingNotes notes() {
    return DecodingNotes.NONE;
  }

  /** Returns who has counted events without a field for a column, and is not yet marked for it. */
  default UnfilledReads unfilledReads() {
    return UnfilledReads.NONE;
  }

  /** That of a connector whose offsets say all. */
  record OffsetsOnly() implements ConnectorState {
    @Override
    public ReaderOrders ordersToGoOn() {
      return ReaderOrders.NONE;
    }
  }
}
