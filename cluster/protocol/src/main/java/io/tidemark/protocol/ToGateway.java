package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.plan.rights.SessionRow;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.types.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages from coordinators to gateways. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ToGateway {
  /**
   * A committed epoch. The catalog and the placement are left out if the gateway has them.
   *
   * @param pinned the epochs that users have pinned
   * @param unleased whether the leader had not been hearing from this gateway when it committed the
   *     epoch, and so does not keep it for transactions that it has yet to hear of
   */
  @Stored("pinned-epoch-receipt")
  record Update(
      CommittedEpoch epoch,
      List<Long> pinned,
      @Nullable Catalog catalog,
      List<PlacementChange> placement,
      boolean unleased)
      implements ToGateway {
    public Update(
        CommittedEpoch epoch,
        List<Long> pinned,
        @Nullable Catalog catalog,
        List<PlacementChange> placement) {
      this(epoch, pinned, catalog, placement, false);
    }
  }

  /**
   * Answers {@link ToCoordinator.Confirm}, with an update if the gateway is behind.
   *
   * @param periodNanos how long after the start of this round the gateway may start its next
   * @param wallMillis the coordinator's time of day
   */
  record Confirmed(
      long round,
      int era,
      long highestEpoch,
      long periodNanos,
      long wallMillis,
      @Nullable Update update)
      implements ToGateway {}

  /** Tells a gateway whose queries wait noticeably how long they do at the median gateway. */
  record UsualDelay(long nanos) implements ToGateway {
    public static final long NEGLIGIBLE_NANOS = 10_000_000;
  }

  /**
   * Takes the place of any answer or update, if a coordinator does not know the generation of a
   * gateway's newest epoch as the gateway does. Whichever has the later generation can tell whether
   * the other is merely behind.
   *
   * @param own the start of the coordinator's generation
   * @param isLost whether the coordinator can tell that the cluster has lost that epoch
   */
  record Unrecognised(HistoryPoint own, boolean isLost) implements ToGateway {}

  /** Another gateway's order, or this one's own, which goes to all of {@code gateways}. */
  record SessionsAsked(NodeId asker, long id, SessionOrder order, List<NodeId> gateways)
      implements ToGateway {}

  /**
   * Answers {@link ToCoordinator.ClaimLocks}. A key that is in neither list is undecided.
   *
   * @param catalogVersion has all DDL of the granted keys' earlier holders
   * @param doubtMark changes whenever a key may have become free while a write of its holder was
   *     unsettled
   */
  record LocksGranted(
      long round,
      long sentNanos,
      List<Long> granted,
      List<Long> taken,
      long catalogVersion,
      long doubtMark)
      implements ToGateway {}

  /** The sessions of one of {@code gateways} that an order has reached. */
  record SessionsFound(long id, NodeId gateway, List<SessionRow> sessions, List<NodeId> gateways)
      implements ToGateway {}

  /**
   * Answers a serving node's heartbeat with what the workers keep, since any of it may be pinned.
   */
  record Kept(ToWorker.Committed notice) implements ToGateway {}

  /** Answers {@link ToCoordinator.Submit}. */
  record Settled(RequestId id, Outcome outcome) implements ToGateway {}
}
