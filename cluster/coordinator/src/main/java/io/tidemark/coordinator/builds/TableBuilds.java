package io.tidemark.coordinator.builds;

import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.function.BiConsumer;

/** Tells when the new tables of sources have their rows. Their streams' readers copy those. */
final class TableBuilds {
  private TableBuilds() {}

  static List<RelationId> tablesOf(Catalog catalog, Build build) {
    return build.adds().stream()
        .filter(id -> catalog.get(id) instanceof Relation.SourceTable)
        .toList();
  }

  /** Returns whether all of a build's are whole in an epoch, and fails those that will not be. */
  static boolean areReady(
      Catalog catalog, Build build, CommittedEpoch epoch, BiConsumer<RelationId, String> fail) {
    boolean all = true;
    for (RelationId table : tablesOf(catalog, build)) {
      Relation.Source source =
          catalog.stream(((Relation.SourceTable) catalog.get(table)).source()).source();
      SourceProgress progress = epoch.sources().get(source.id());
      SourceState standstill = SourceState.standstillAt(epoch, source);
      String refusal = progress == null ? null : progress.connector().whyRefused(table);
      if (standstill != null) {
        refusal = standstill.describe(source);
      }
      if (refusal != null) {
        fail.accept(table, refusal);
      }
      all &=
          refusal == null
              && progress != null
              && progress.connector().hasRowsOf(table)
              && !epoch.hasWorkLeft(table)
              && !progress.connector().isHalfApplied();
    }
    return all;
  }
}
