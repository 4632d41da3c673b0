package io.tidemark.coordinator.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.coordinator.cuts.Cut;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.LastDay;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.ReplicaDigest;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.StateFormat;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the commit log. Applying these, in order, is the only way that durable state changes.
 *
 * <p>Requests about the catalog are no longer logged as they are: a {@link Proposer} logs what
 * comes of them. Those are {@link StartBuild}, {@link FinishBuild}, {@link SuspendView} and some of
 * {@link Submitted}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@Stored("commit-log-record")
public sealed interface CommitLogRecord {
  /**
   * The commit point of an epoch. It is ignored unless it is of the current generation and follows
   * the latest commit.
   *
   * @param floor earlier epochs are given up unless they are pinned or held
   * @param holds the epochs that each gateway's lease keeps readable
   * @param written the builds whose transactions' writes are in this epoch
   * @param change what becomes of the catalog, such as that those transactions are published
   */
  record Commit(
      Stamp predecessor,
      CommittedEpoch epoch,
      long floor,
      SortedMap<NodeId, List<Long>> holds,
      List<RelationId> written,
      @Nullable CatalogChange change)
      implements CommitLogRecord {
    /** Makes one whose change has yet to be worked out. */
    public Commit(
        Stamp predecessor,
        CommittedEpoch epoch,
        long floor,
        SortedMap<NodeId, List<Long>> holds,
        List<RelationId> written) {
      this(predecessor, epoch, floor, holds, written, null);
    }

    Commit with(CatalogChange decided) {
      return new Commit(predecessor, epoch, floor, holds, written, decided);
    }
  }

  /** Changes the catalog between two commits, or answers a request that leaves it as it is. */
  record Changed(CatalogChange change) implements CommitLogRecord {}

  /**
   * Changes the placement, if it starts from the present version. With a new generation this is a
   * recovery, and is ignored unless its base is the latest commit.
   *
   * @param author tells the leader that wrote it from any other, since only it may drive the
   *     generation
   */
  record Place(PlacementChange change, long author) implements CommitLogRecord {}

  /** Begins a leader's records, and says which format they have. */
  record Adopt(@JsonProperty("rules") LogFormat format) implements CommitLogRecord {}

  /**
   * Replaces the epochs and catalogs of an earlier release. Nothing comes between them and this.
   */
  record BeginMigration(ReadableEpochs.Image history, StateFormat reached)
      implements CommitLogRecord {}

  /**
   * Adds defects to all catalogs of a state that is {@link StateFormat#RUNNABLE}, and ends that.
   */
  record FinishMigration(SortedMap<RelationId, Defect> defects) implements CommitLogRecord {}

  /**
   * Adds the defects that are found as the cluster version is raised to all catalogs.
   *
   * @param oldDefaults options that each source gets, unless it has them
   */
  record MarkDefects(
      SortedMap<RelationId, List<Defect>> defects,
      SortedMap<RelationId, Definition.Repair> repaired,
      SortedMap<RelationId, Map<String, String>> oldDefaults)
      implements CommitLogRecord {}

  /** Confirms or drops those of them that were suspicions. Only release 0.5.0 logged this. */
  record SettleSuspicions(List<RelationStatus> evidence) implements CommitLogRecord {}

  /** Starts a cluster from a backup. It is ignored once the cluster has been formed. */
  record Restore(RestorePoint origin) implements CommitLogRecord {}

  /**
   * Names the workers that know of commits which this log lacks. While there are any, it is neither
   * served nor extended by anything else.
   */
  record WorkersAhead(List<NodeId> workers) implements CommitLogRecord {}

  /** Adds what the replicas in folders that do not name their cluster have agreed on. */
  record Digests(List<ReplicaDigest> agreed) implements CommitLogRecord {}

  /** A gateway's command. */
  record Submitted(NodeId gateway, RequestId id, Command command) implements CommitLogRecord {
    public boolean concernsCatalog() {
      return command instanceof Command.Define || command instanceof Command.Cancel;
    }
  }

  /** What the leader has made of a command on nodes: a change, or a refusal. */
  record Administered(
      NodeId gateway, RequestId id, Membership.@Nullable Change change, Outcome outcome)
      implements CommitLogRecord {}

  /**
   * Records the offsets from which a building view counts its sources, and what upsert sources skip
   * for it.
   *
   * @param leftOut see {@link io.tidemark.plan.catalog.Relation.View#gaps}
   */
  record StartBuild(
      RelationId view,
      SortedMap<RelationId, List<Long>> starts,
      SortedMap<RelationId, SourceGaps> gaps,
      SortedMap<RelationId, List<SourceGaps.Gap>> leftOut)
      implements CommitLogRecord {}

  /** Publishes the build that adds a view, or drops all of it because it cannot catch up. */
  record FinishBuild(RelationId view, Outcome.@Nullable Failed failure)
      implements CommitLogRecord {}

  /** Stops a source that cannot go on without skipping or repeating events. */
  record StopSource(RelationId source, String reason) implements CommitLogRecord {
    public StopSource(RelationId source, SourceFailure failure) {
      this(source, failure.toStored());
    }

    public SourceFailure failure() {
      return SourceFailure.fromStored(reason);
    }
  }

  /**
   * Stops keeping a view up to date, and those over it, and fails the builds that they are in.
   *
   * @param operator the one that has failed, counted from 1, or 0 to stop them all
   * @param holds whether that one keeps its input for later
   */
  record SuspendView(RelationId view, String reason, int operator, boolean holds)
      implements CommitLogRecord {}

  /** How release 0.2.0 logged a request to resume a source, with the events that it must skip. */
  record SkipGaps(Submitted request, RelationId source, SourceGaps gaps)
      implements CommitLogRecord {}

  /** Tells later leaders how much of their time the pins have had, by their serials. */
  record AgePins(SortedMap<Long, Long> seconds) implements CommitLogRecord {}

  /** Adds to the incidents and the freshness of the last day. Nothing else depends on them. */
  record Observed(LastDay news, long nowMillis) implements CommitLogRecord {}

  /** Tells later leaders where the sources' logs ended together. */
  record CutTaken(Cut cut) implements CommitLogRecord {}

  /** Tells later leaders all that is known of the sources' archives. */
  record ArchivesKnown(SortedMap<RelationId, ArchiveFacts> facts) implements CommitLogRecord {}

  /** Ends a pin whose time is up, unless it was renewed after {@code serial}. */
  record ExpirePin(long epoch, long serial) implements CommitLogRecord {}

  /** Says that the {@link OwedSlot} of a source, as it was then, needs no further try. */
  record SlotReleased(Relation.Source source) implements CommitLogRecord {}
}
