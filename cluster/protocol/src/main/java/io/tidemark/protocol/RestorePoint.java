package io.tidemark.protocol;

import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogRewrite;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.ViewPurpose;
import io.tidemark.plan.rights.User;
import io.tidemark.plan.state.PriorVersion;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.HalfApplied;
import io.tidemark.plan.state.TableLock;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * All that coordinators need of one epoch, so that a new cluster can go on from it.
 *
 * @param hasWholeRows whether the backup has the rows of the epoch's {@link
 *     CommittedEpoch#wholeEpochs}, which a single copy of release 0.6.0 lacks
 */
public record RestorePoint(
    int shards,
    CommittedEpoch epoch,
    Catalog catalog,
    StateFormat stateFormat,
    boolean hasWholeRows) {
  /** Makes that of a backup which this release takes. */
  public RestorePoint(int shards, CommittedEpoch epoch, Catalog catalog) {
    this(shards, epoch, catalog, StateFormat.MIGRATED, /* hasWholeRows= */ true);
  }

  /** Makes that of a backup which has the rows of only one epoch. */
  public RestorePoint(int shards, CommittedEpoch epoch, Catalog catalog, StateFormat stateFormat) {
    this(shards, epoch, catalog, stateFormat, /* hasWholeRows= */ false);
  }

  /** Returns the epochs that the replicas of a {@link #restored} cluster begin with, in order. */
  public List<Stamp> stamps() {
    Stamp own = epoch.stamp();
    return Stream.concat(
            epoch.priorEpochs().distinct().map(prior -> new Stamp(own.generation(), prior)),
            Stream.of(own))
        .toList();
  }

  /**
   * Returns this as a new cluster's state before its first generation. Unfinished builds are left
   * out, as the clients that asked for them are. Sinks and backups are paused, and no earlier epoch
   * can be read. The whole rows of half-applied relations all become those of the epoch before.
   */
  public RestorePoint restored() {
    Catalog published = new Restoring().applyTo(catalog);
    // This names every component, so that a new one has to pass here.
    CommittedEpoch first =
        new CommittedEpoch(
            new Stamp(Stamp.ORIGIN.generation(), epoch.epoch()),
            epoch.timeMicros(),
            epoch.wallMillis(),
            /* lagMillis= */ 0,
            published.version(),
            within(published, epoch.sources()),
            /* builds= */ Collections.emptySortedMap(),
            epoch.errors().stream()
                .filter(error -> published.find(error.view()).isPresent())
                .map(this::restored)
                .toList(),
            /* precedesRest= */ false,
            within(published, epoch.stoppedSources()),
            epoch.sinks().stream()
                .filter(sink -> published.find(sink.version()).isPresent())
                .map(sink -> sink.restoredAt(epoch.epoch()))
                .toList(),
            /* isTimeAhead= */ false,
            epoch.skews());
    return new RestorePoint(shards, first, published, stateFormat, hasWholeRows);
  }

  private RelationStatus restored(RelationStatus status) {
    return switch (status) {
      case TableLock lock -> lock.withPrior(null);
      case HalfApplied half ->
          new HalfApplied(
              half.view(),
              half.stream(),
              half.wholeOffset(),
              half.wholeSnapshot(),
              half.wholeMillis(),
              hasWholeRows && half.prior() != null
                  ? new PriorVersion(epoch.epoch() - 1, half.prior().indexes())
                  : null,
              /* isMoving= */ false);
      default -> status;
    };
  }

  /** Returns this with all its sources paused, so that its rows stay those of its moment. */
  public RestorePoint paused() {
    Catalog resting =
        new Restoring() {
          @Override
          public Relation relation(Relation relation) {
            return relation instanceof Relation.Source source ? source.withPaused(true) : relation;
          }
        }.applyTo(catalog);
    return new RestorePoint(
        shards, epoch, resting.asVersion(catalog.version()), stateFormat, hasWholeRows);
  }

  /** The original may still run, so whatever changes anything outside the cluster is paused. */
  private static class Restoring implements CatalogRewrite {
    @Override
    public Relation relation(Relation relation) {
      return switch (relation) {
        case Relation.View view ->
            switch (view.purpose()) {
              case ViewPurpose.Sending sending -> view.withPurpose(sending.restored());
              case ViewPurpose.Materialized _, ViewPurpose.Index _ -> view;
            };
        case Relation.Source source when SlotOptions.areIn(source) -> SlotOptions.restored(source);
        // Reading a topic leaves it as it is.
        case Relation.Source source -> {
          ArchiveOptions archive = ArchiveOptions.of(source);
          yield archive == null ? source : source.withOptions(archive.paused());
        }
        case Relation.Table _,
            Relation.SourceTable _,
            Relation.PlainView _,
            Relation.SqlFunction _,
            Relation.Virtual _ ->
            relation;
      };
    }

    @Override
    public User user(User user) {
      return user;
    }

    @Override
    public BackupDefinition backup(BackupDefinition backup) {
      return backup.withPaused(true);
    }
  }

  private static <T> SortedMap<RelationId, T> within(
      Catalog catalog, SortedMap<RelationId, T> all) {
    SortedMap<RelationId, T> kept = new TreeMap<>(all);
    kept.keySet().removeIf(source -> catalog.find(source).isEmpty());
    return kept;
  }
}
