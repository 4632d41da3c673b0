package io.tidemark.protocol;

import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** All that coordinators need of one epoch, so that a new cluster can go on from it. */
public record RestorePoint(
    int shards, CommittedEpoch epoch, Catalog catalog, StateFormat stateFormat) {
  /** Makes that of a backup which this release takes. */
  public RestorePoint(int shards, CommittedEpoch epoch, Catalog catalog) {
    this(shards, epoch, catalog, StateFormat.MIGRATED);
  }

  /**
   * Returns this as a new cluster's state before its first generation. Unfinished builds are left
   * out, as the clients that asked for them are. Sinks and backups are paused, and no earlier epoch
   * can be read.
   */
  public RestorePoint restored() {
    Catalog published =
        catalog
            .removing(catalog.builds().stream().map(Build::id).toList())
            .rewriting(relation ->
                relation instanceof Relation.View view && view.isSink()
                    ? view.withOptions(Sink.of(view).restored().options())
                    : relation)
            .rewritingBackups(backup -> backup.withPaused(true));
    return new RestorePoint(
        shards,
        new CommittedEpoch(
                new Stamp(Stamp.ORIGIN.generation(), epoch.epoch()),
                epoch.timeMicros(),
                epoch.wallMillis(),
                0,
                published.version(),
                within(published, epoch.sources()),
                Collections.emptySortedMap(),
                epoch.errors().stream()
                    .filter(error -> published.find(error.view()).isPresent())
                    .map(error -> error.withPrior(null))
                    .toList())
            .withSinks(
                epoch.sinks().stream()
                    .filter(sink -> published.find(sink.version()).isPresent())
                    .map(sink -> sink.restoredAt(epoch.epoch()))
                    .toList())
            .withStopped(within(published, epoch.stoppedSources())),
        published,
        stateFormat);
  }

  private static <T> SortedMap<RelationId, T> within(
      Catalog catalog, SortedMap<RelationId, T> all) {
    SortedMap<RelationId, T> kept = new TreeMap<>(all);
    kept.keySet().removeIf(source -> catalog.find(source).isEmpty());
    return kept;
  }
}
