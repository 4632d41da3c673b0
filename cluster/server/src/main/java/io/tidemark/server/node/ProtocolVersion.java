package io.tidemark.server.node;

import io.tidemark.consensus.wire.Envelope;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CostReport;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.LastDay;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.protocol.StepReport;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToGateway;
import io.tidemark.protocol.ToNode;
import io.tidemark.protocol.ToWorker;
import io.tidemark.protocol.WorkerReport;
import io.tidemark.query.read.Fragment;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.codec.Schema;
import io.tidemark.types.text.Zone;
import io.tidemark.worker.exchange.DataMessage;
import io.tidemark.worker.replicas.FeedMessage;
import io.tidemark.worker.replicas.ReplicaMessage;
import java.util.List;

/** Nodes work together only if they have the same. */
public final class ProtocolVersion {
  /**
   * Raise this when bytes change their meaning while the messages keep their schema: the layout of
   * rows, keys, operators' state or deltas, the hash of shards, the result of a function, or the
   * order of a message's fields of one type.
   */
  private static final int REVISION = 7;

  /** What travels by position, so that Java's names play no part. */
  private static final List<Class<?>> MESSAGES =
      List.of(
          Channel.class,
          Envelope.class,
          ToCoordinator.class,
          EpochResult.class,
          ToWorker.class,
          ToGateway.class,
          ToNode.class,
          Command.class,
          ShardRequest.class,
          ShardResponse.class,
          DataMessage.class,
          ReplicaMessage.class,
          FeedMessage.class);

  /** What messages carry as CBOR, under its encoded names. */
  private static final List<Class<?>> PAYLOADS =
      List.of(
          CommitLogRecord.class,
          PlacementChange.Difference.class,
          ClusterReport.class,
          CostReport.class,
          StepReport.class,
          WorkerReport.class,
          LastDay.class,
          Fragment.class,
          Statement.Write.class);

  /**
   * The revision, a checksum of the schemas that nobody has to remember to change, and the release
   * of the time zone rules, without which one key could mean two days.
   */
  public static final String CURRENT =
      "%d.%08x.%s"
          .formatted(
              REVISION,
              31 * Schema.checksumWithoutNames(MESSAGES) + Schema.checksum(PAYLOADS),
              Zone.rulesVersion());

  private ProtocolVersion() {}
}
