package io.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.coordinator.cuts.Cut;
import io.tidemark.coordinator.cuts.CutTaker;
import io.tidemark.coordinator.cuts.Cuts;
import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.LastDay;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.Receipts;
import io.tidemark.protocol.ReplicaDigest;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.StateFormat;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.types.ClusterVersion;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that coordinators keep durably. It changes only by {@link #apply}, on leaders and followers
 * alike.
 */
public final class ClusterState {
  private static final int FORMAT_VERSION = 1;

  private final ReadableEpochs history;
  private final ReceiptBook receipts;
  private final SortedMap<RelationId, String> stoppedSources;

  /** The request that has asked for each build. */
  private final SortedMap<RelationId, CommitLogRecord.Submitted> builds;

  private LogFormat logFormat;
  private Placements placements;
  private long placementAuthor;
  private Membership membership;
  private List<NodeId> workersAhead;
  private List<ReplicaDigest> digests;
  private StateFormat format;
  private LastDay lastDay;
  private List<OwedSlot> owedSlots;
  private SortedMap<RelationId, ArchiveFacts> archives;
  private final Cuts cuts;
  private final AuditLog audit;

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
      @JsonProperty("rules") LogFormat logFormat,
      StateFormat stateFormat,
      List<ReplicaDigest> digests,
      @Nullable LastDay lastDay,
      Cuts.@Nullable Image cuts,
      List<AuditEvent> audited,
      SortedMap<RelationId, ArchiveFacts> archives,
      List<OwedSlot> owedSlots) {}

  /** An outcome to send. */
  public record Reply(NodeId gateway, ToGateway.Settled message) {}

  private ClusterState(Image image) {
    history = new ReadableEpochs(image.history());
    placements = new Placements(image.placed().change());
    placementAuthor = image.placed().author();
    membership = image.membership();
    workersAhead = image.workersAhead();
    digests = image.digests();
    owedSlots = image.owedSlots();
    archives = image.archives();
    format = image.stateFormat();
    lastDay = Objects.requireNonNullElse(image.lastDay(), LastDay.EMPTY);
    cuts = new Cuts(Objects.requireNonNullElse(image.cuts(), Cuts.Image.EMPTY));
    receipts = new ReceiptBook(image.receipts());
    audit = new AuditLog(image.audited());
    stoppedSources = image.stoppedSources();
    builds = image.builds();
    logFormat = image.logFormat();
  }

  private ClusterState(ClusterState other) {
    history = other.history.copy();
    placements = other.placements;
    placementAuthor = other.placementAuthor;
    membership = other.membership;
    workersAhead = other.workersAhead;
    digests = other.digests;
    owedSlots = other.owedSlots;
    archives = other.archives;
    format = other.format;
    lastDay = other.lastDay;
    cuts = new Cuts(other.cuts());
    receipts = other.receipts.copy();
    audit = new AuditLog(other.audited());
    stoppedSources = new TreeMap<>(other.stoppedSources);
    builds = new TreeMap<>(other.builds);
    logFormat = other.logFormat;
  }

  /** Returns a state that goes its own way from here. */
  ClusterState copy() {
    return new ClusterState(this);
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
            LogFormat.REQUESTS_OF_0_2,
            StateFormat.UNMIGRATED,
            List.of(),
            LastDay.EMPTY,
            null,
            List.of(),
            new TreeMap<>(),
            List.of()));
  }

  public static ClusterState restore(byte[] snapshot) {
    return new ClusterState(
        Codec.decodeStored(snapshot, Image.class, FORMAT_VERSION, "the coordinators' state"));
  }

  public byte[] snapshot() {
    return Codec.encodeCompactly(
        new Image(
            FORMAT_VERSION,
            history.image(),
            new CommitLogRecord.Place(placements.whole(), placementAuthor),
            membership,
            workersAhead,
            stoppedSources,
            builds,
            receipts.receipts(),
            logFormat,
            format,
            digests,
            lastDay,
            cuts(),
            audited(),
            archives,
            owedSlots));
  }

  public ReadableEpochs history() {
    return history;
  }

  public StateFormat format() {
    return format;
  }

  /** Returns whether the audit log can take some DDL without losing its author's recent changes. */
  public boolean canAudit(Command.Define define) {
    return audit.hasRoom(define, history().newestCatalog().roles());
  }

  public List<AuditEvent> audited() {
    return audit.events();
  }

  /** Returns those of the last {@link CommitLogRecord.ArchivesKnown}. */
  public SortedMap<RelationId, ArchiveFacts> archives() {
    return archives;
  }

  public List<OwedSlot> owedSlots() {
    return owedSlots;
  }

  public LastDay lastDay() {
    return lastDay;
  }

  /** Returns the cuts that have been logged. */
  public Cuts.Image cuts() {
    return cuts.image();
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

  /** Returns those of all {@link CommitLogRecord.Digests}. */
  public List<ReplicaDigest> digests() {
    return digests;
  }

  /** Returns a copy of why each stopped source has stopped. */
  public SortedMap<RelationId, String> stoppedSources() {
    return new TreeMap<>(stoppedSources);
  }

  public @Nullable String whyStopped(RelationId source) {
    SourceFailure failure = failureOf(source);
    return failure == null ? null : failure.message();
  }

  public @Nullable SourceFailure failureOf(RelationId source) {
    String stored = stoppedSources.get(source);
    return stored == null ? null : SourceFailure.fromStored(stored);
  }

  public Receipts receiptsOf(NodeId gateway, RequestId id) {
    return receipts.of(gateway, id);
  }

  /**
   * Applies a committed record, and returns the outcomes that it decided. It must not throw for a
   * record that a {@link Proposer} has logged, since it would again at each restart.
   */
  public List<Reply> apply(CommitLogRecord record) {
    List<Reply> replies = new ArrayList<>();
    switch (record) {
      case CommitLogRecord.Commit commit -> {
        if (isNext(commit) && fits(commit)) {
          if (commit.change() != null) {
            change(commit.change(), replies);
          }
          history.commit(commit);
          owedSlots =
              owedSlots.isEmpty()
                  ? owedSlots
                  : owedSlots.stream().map(slot -> slot.after(commit.epoch())).toList();
        }
      }
      case CommitLogRecord.Changed(CatalogChange change) -> {
        if (fits(record)) {
          change(change, replies);
        }
      }
      case CommitLogRecord.Place place -> place(place);
      case CommitLogRecord.WorkersAhead(List<NodeId> workers) -> workersAhead = workers;
      case CommitLogRecord.Digests(var agreed) ->
          digests = Stream.concat(digests.stream(), agreed.stream()).toList();
      case CommitLogRecord.Adopt adopt -> logFormat = adopt.format();
      case CommitLogRecord.BeginMigration(ReadableEpochs.Image migrated, StateFormat reached) -> {
        if (format == StateFormat.UNMIGRATED) {
          history.replaceWith(migrated);
          format = reached;
        }
      }
      case CommitLogRecord.FinishMigration(var defects) -> {
        if (format == StateFormat.RUNNABLE) {
          mark(id -> Stream.ofNullable(defects.get(id)));
          format = StateFormat.MIGRATED;
        }
      }
      case CommitLogRecord.SettleSuspicions(var evidence) ->
          rewriteCatalogs(catalog -> Defect.settleAll(evidence, catalog));
      case CommitLogRecord.MarkDefects(var defects, var repaired, var oldDefaults) -> {
        mark(id -> defects.getOrDefault(id, List.of()).stream());
        rewriteCatalogs(catalog -> Definition.replaceAll(repaired, catalog));
        rewriteCatalogs(catalog ->
            catalog.rewriting(relation ->
                relation instanceof Relation.Source source
                    ? source.withAbsent(oldDefaults.getOrDefault(source.id(), Map.of()))
                    : relation));
      }
      case CommitLogRecord.Restore(RestorePoint origin) -> {
        if (placement().version() == 0) {
          history.startFrom(origin);
          format = origin.stateFormat();
          stoppedSources.putAll(origin.epoch().stoppedSources());
        }
      }
      case CommitLogRecord.Submitted request -> {
        if (isNew(request)) {
          replies.add(receipts.settle(request, run(request)));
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
      case CommitLogRecord.StopSource stop ->
          stoppedSources.putIfAbsent(stop.source(), stop.reason());
      case CommitLogRecord.SkipGaps _,
          CommitLogRecord.StartBuild _,
          CommitLogRecord.FinishBuild _,
          CommitLogRecord.SuspendView _ ->
          throw new InvariantViolation(record + " was logged as it came");
      case CommitLogRecord.Observed(LastDay news, long now) -> lastDay = lastDay.plus(news, now);
      case CommitLogRecord.CutTaken(Cut cut) -> {
        cuts.add(cut);
        cuts.retain(CutTaker.sourcesReadIn(history.newestCatalog()), history.latest().sources());
      }
      case CommitLogRecord.ArchivesKnown(var facts) -> archives = facts;
      case CommitLogRecord.SlotReleased(Relation.Source source) ->
          owedSlots = owedSlots.stream().filter(slot -> !slot.source().equals(source)).toList();
      case CommitLogRecord.AgePins(var seconds) -> history.age(seconds);
      case CommitLogRecord.ExpirePin expiry -> history.expire(expiry.epoch(), expiry.serial());
    }
    return replies;
  }

  /** Returns the request that has asked for a build. */
  public CommitLogRecord.Submitted requestOf(Build build) {
    return requireNonNull(builds.get(build.id()));
  }

  SortedMap<RelationId, CommitLogRecord.Submitted> builds() {
    return builds;
  }

  /** Returns the format of the next record. */
  public LogFormat logFormat() {
    return logFormat;
  }

  /** Returns whether a request has neither run nor been given up. */
  public boolean isNew(CommitLogRecord.Submitted request) {
    return receiptsOf(request.gateway(), request.id()).isNew(request.id());
  }

  /** Returns whether a commit is of the current generation, and follows the latest. */
  public boolean isNext(CommitLogRecord.Commit commit) {
    return commit.epoch().stamp().generation() == placement().generation()
        && commit.predecessor().equals(history.latest().stamp());
  }

  /** Returns false for a record whose change was worked out on another catalog than the newest. */
  public boolean fits(CommitLogRecord record) {
    CatalogChange change =
        switch (record) {
          case CommitLogRecord.Commit commit -> commit.change();
          case CommitLogRecord.Changed changed -> changed.change();
          default -> null;
        };
    return change == null || change.fromVersion() == history.newestCatalog().version();
  }

  private void change(CatalogChange change, List<Reply> replies) {
    change.catalogs().forEach(delta -> history.define(delta.after(history.newestCatalog())));
    if (change.withheldUntil() > 0) {
      history.withhold(change.withheldUntil());
    }
    change.endedBuilds().forEach(builds::remove);
    builds.putAll(change.begunBuilds());
    audit.add(change.audited());
    owedSlots = Stream.concat(owedSlots.stream(), change.owedSlots().stream()).toList();
    change.restartedSources().forEach(stoppedSources::remove);
    for (CatalogChange.Answer answer : change.answers()) {
      replies.add(receipts.settle(answer.gateway(), answer.id(), answer.outcome()));
    }
  }

  private void mark(Function<RelationId, Stream<Defect>> defects) {
    rewriteCatalogs(catalog -> Defect.addAll(defects, catalog));
  }

  private void rewriteCatalogs(UnaryOperator<Catalog> change) {
    history.replaceWith(history.rewritten(UnaryOperator.identity(), change));
  }

  /** Returns whether all that earlier releases have left has been judged, and so may be served. */
  public boolean isUpgraded() {
    return format == StateFormat.MIGRATED
        && history.newestCatalog().clusterVersion() >= ClusterVersion.OLDEST;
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

  private Outcome run(CommitLogRecord.Submitted request) {
    try {
      return switch (request.command()) {
        case Command.Pin(long epoch, int mostEpochs, var user) -> {
          history.pin(epoch, mostEpochs, user);
          yield LoggedOutcomes.done(epoch);
        }
        case Command.Release(long epoch) ->
            LoggedOutcomes.done(history.release(epoch) ? history.latest().epoch() + 1 : 0L);
        case Command.Audit(List<AuditEvent> events) -> {
          audit.add(events);
          yield LoggedOutcomes.done(0L);
        }
        case Command.FindPinned(long epoch) -> {
          CommittedEpoch found = history.pinned(epoch);
          yield LoggedOutcomes.done(
              new ToGateway.Update(found, List.of(), history.catalogOf(found), List.of()));
        }
        case Command.Define _,
            Command.Cancel _,
            Command.Report _,
            Command.ReportCosts _,
            Command.ReportAudit _,
            Command.ReportSteps _,
            Command.ReportWorkers _,
            Command.ReportLastDay _,
            Command.Administer _ ->
            throw new InvariantViolation(request.command() + " was logged as it came");
      };
    } catch (RuntimeException e) {
      return LoggedOutcomes.failure(e);
    }
  }
}
