package io.tidemark.coordinator.state;

import io.tidemark.plan.Build;
import io.tidemark.plan.Defect;
import io.tidemark.plan.Rules;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.Receipts;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.StateFormat;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * All that coordinators keep durably. It changes only by {@link #apply}, on leaders and followers
 * alike.
 */
public final class ClusterState {
  private static final int FORMAT_VERSION = 1;

  private final ReadableEpochs history;
  private final ReceiptBook receipts;
  private final CatalogKeeper catalogs;
  private Placements placements;
  private long placementAuthor;
  private Membership membership;
  private List<NodeId> workersAhead;
  private StateFormat format;

  /** A snapshot of the log. */
  @Stored("coordinator-snapshot")
  record Image(
      int formatVersion,
      ReadableEpochs.Image history,
      CommitLogRecord.Place placed,
      Membership membership,
      List<NodeId> workersAhead,
      SortedMap<RelationId, String> stoppedSources,
      SortedMap<RelationId, CommitLogRecord.Submitted> builds,
      SortedMap<NodeId, SortedMap<Long, Receipts>> receipts,
      Rules rules,
      StateFormat stateFormat) {}

  /** An outcome to send. */
  public record Reply(NodeId gateway, ToGateway.Settled message) {}

  private ClusterState(Image image) {
    history = new ReadableEpochs(image.history());
    placements = new Placements(image.placed().change());
    placementAuthor = image.placed().author();
    membership = image.membership();
    workersAhead = image.workersAhead();
    format = image.stateFormat();
    receipts = new ReceiptBook(image.receipts());
    catalogs = new CatalogKeeper(image, history, receipts);
  }

  public static ClusterState empty() {
    return new ClusterState(
        new Image(
            FORMAT_VERSION,
            ReadableEpochs.Image.EMPTY,
            new CommitLogRecord.Place(PlacementChange.between(Placement.NONE, Placement.NONE), 0),
            Membership.UNCHANGED,
            List.of(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            Rules.V1,
            StateFormat.UNMIGRATED));
  }

  public static ClusterState restore(byte[] snapshot) {
    return new ClusterState(
        Codec.decodeStored(snapshot, Image.class, FORMAT_VERSION, "the coordinators' state"));
  }

  public byte[] snapshot() {
    return Codec.encode(
        new Image(
            FORMAT_VERSION,
            history.image(),
            new CommitLogRecord.Place(placements.whole(), placementAuthor),
            membership,
            workersAhead,
            catalogs.stoppedSources,
            catalogs.builds,
            receipts.receipts(),
            catalogs.rules(),
            format));
  }

  public ReadableEpochs history() {
    return history;
  }

  public StateFormat format() {
    return format;
  }

  public Placement placement() {
    return placements.latest();
  }

  public Membership membership() {
    return membership;
  }

  public Placements placements() {
    return placements;
  }

  /** Returns the {@code author} of the current placement. */
  public long placementAuthor() {
    return placementAuthor;
  }

  /** Returns those of the last {@link CommitLogRecord.WorkersAhead}. */
  public List<NodeId> workersAhead() {
    return workersAhead;
  }

  /** Returns a copy of why each stopped source has stopped. */
  public SortedMap<RelationId, String> stoppedSources() {
    return new TreeMap<>(catalogs.stoppedSources);
  }

  public @Nullable String whyStopped(RelationId source) {
    return catalogs.stoppedSources.get(source);
  }

  public Receipts receiptsOf(NodeId gateway, RequestId id) {
    return receipts.of(gateway, id);
  }

  /**
   * Applies a committed record, and returns the outcomes that it decided. It must not throw, since
   * it would again at each restart.
   */
  public List<Reply> apply(CommitLogRecord record) {
    List<Reply> replies = new ArrayList<>();
    switch (record) {
      case CommitLogRecord.Commit commit -> {
        if (commit.epoch().stamp().generation() == placement().generation()
            && commit.predecessor().equals(history.latest().stamp())) {
          catalogs.commit(commit, replies);
        }
      }
      case CommitLogRecord.Place place -> place(place);
      case CommitLogRecord.WorkersAhead(List<NodeId> workers) -> workersAhead = workers;
      case CommitLogRecord.Adopt adopt -> catalogs.adopt(adopt.rules(), replies);
      case CommitLogRecord.BeginMigration(ReadableEpochs.Image migrated, StateFormat reached) -> {
        if (format == StateFormat.UNMIGRATED) {
          history.replaceWith(migrated);
          format = reached;
        }
      }
      case CommitLogRecord.FinishMigration(var defects) -> {
        if (format == StateFormat.RUNNABLE) {
          history.replaceWith(
              history.rewritten(
                  UnaryOperator.identity(), catalog -> Defect.addAll(defects, catalog)));
          format = StateFormat.MIGRATED;
        }
      }
      case CommitLogRecord.Restore(RestorePoint origin) -> {
        if (placement().version() == 0) {
          history.startFrom(origin);
          format = origin.stateFormat();
          catalogs.stoppedSources.putAll(origin.epoch().stoppedSources());
        }
      }
      case CommitLogRecord.Submitted request -> {
        if (receiptsOf(request.gateway(), request.id()).isNew(request.id())) {
          replies.add(receipts.settle(request, run(request, replies)));
          catalogs.failDroppedBuilds(replies);
        }
      }
      case CommitLogRecord.Administered(
              NodeId gateway,
              RequestId id,
              var change,
              Outcome outcome) -> {
        if (receiptsOf(gateway, id).isNew(id)) {
          membership = change == null ? membership : membership.with(change);
          replies.add(receipts.settle(gateway, id, outcome));
        }
      }
      case CommitLogRecord.SkipGaps skip -> replies.addAll(skipGaps(skip));
      case CommitLogRecord.StartBuild start -> catalogs.startBuild(start);
      case CommitLogRecord.FinishBuild finish -> catalogs.finishBuild(finish, replies);
      case CommitLogRecord.StopSource stop ->
          catalogs.stoppedSources.putIfAbsent(stop.source(), stop.reason());
      case CommitLogRecord.SuspendView(
              RelationId view,
              String reason,
              int operator,
              boolean holds) ->
          catalogs.suspend(view, reason, operator, holds, replies);
      case CommitLogRecord.AgePins(var seconds) -> history.age(seconds);
      case CommitLogRecord.ExpirePin expiry -> history.expire(expiry.epoch(), expiry.serial());
    }
    return replies;
  }

  /** Returns the request that has asked for a build. */
  public CommitLogRecord.Submitted requestOf(Build build) {
    return catalogs.requestOf(build);
  }

  private void place(CommitLogRecord.Place place) {
    if (place.change().fromVersion() != placement().version()) {
      return;
    }
    Placements next = placements.then(place.change());
    boolean fits =
        next.latest().generation() == placement().generation()
            ? place.author() == placementAuthor
            : next.latest().base().equals(history.latest().stamp());
    if (fits) {
      placements = next;
      placementAuthor = place.author();
    }
  }

  private Outcome run(CommitLogRecord.Submitted request, List<Reply> replies) {
    try {
      return switch (request.command()) {
        case Command.Define(var ddl) -> catalogs.define(request, ddl);
        case Command.Cancel(long sequence) -> {
          catalogs.cancel(request, sequence, replies);
          yield ReceiptBook.done(sequence);
        }
        case Command.Pin(long epoch, int mostEpochs) -> {
          history.pin(epoch, mostEpochs);
          yield ReceiptBook.done(epoch);
        }
        case Command.Release(long epoch) ->
            ReceiptBook.done(history.release(epoch) ? history.latest().epoch() + 1 : 0L);
        case Command.FindPinned(long epoch) -> {
          CommittedEpoch found = history.pinned(epoch);
          yield ReceiptBook.done(
              new ToGateway.Update(found, List.of(), history.catalogOf(found), List.of()));
        }
        case Command.Report _, Command.Administer _ ->
            throw new InvariantViolation(request.command() + " was logged as it came");
      };
    } catch (RuntimeException e) {
      return ReceiptBook.failure(e);
    }
  }

  private List<Reply> skipGaps(CommitLogRecord.SkipGaps skip) {
    CommitLogRecord.Submitted request = skip.request();
    if (receiptsOf(request.gateway(), request.id()).isNew(request.id())) {
      catalogs.addGaps(skip.source(), skip.gaps());
    }
    return apply(request);
  }
}
