package io.tidemark.router.rows;

import static io.tidemark.router.rows.SystemRows.row;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes the rows of the system tables that say which of a source's events the views count. */
public final class HistoryRows {
  private HistoryRows() {}

  public static Batch viewOffsets(CommittedEpoch epoch, Catalog catalog) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (Relation.View view : catalog.views().filter(view -> !view.building()).toList()) {
      for (RelationId input : view.reads()) {
        Relation source = catalog.get(input);
        SourceProgress progress = epoch.sources().get(input);
        if (progress != null && !Upserts.feed(source)) {
          for (int partition = 0; partition < progress.origins().length; partition++) {
            Long first = firstOffset(view, input, partition, progress.origins()[partition]);
            rows.add(row(view.name(), source.name(), partition, first));
          }
        }
      }
    }
    return SystemRows.batch(SystemRelations.VIEW_OFFSETS, rows);
  }

  /** Takes what {@code FailingFormulas} has counted. */
  public static Batch failures(
      CommittedEpoch epoch, Catalog catalog, Map<RelationId, Long> formulas) {
    Map<RelationId, Long> counts = new HashMap<>();
    RelationStatus.all(ViewError.class, epoch.errors())
        .forEach(error -> counts.merge(error.view(), error.rows(), Long::sum));
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (Relation relation : catalog.userRelations()) {
      Long count = counts.getOrDefault(relation.id(), 0L);
      if (relation instanceof Relation.Source && !relation.building()) {
        Long late = Watermark.isIn(relation) ? epoch.watermarkOf(relation.id()).lateEvents() : null;
        rows.add(row(relation.name(), count, null, null, late));
      } else if (relation instanceof Relation.View view && !view.building() && !view.isIndex()) {
        boolean skips = SkippedRows.areKept(view);
        count += formulas.getOrDefault(view.id(), 0L);
        // Release 0.1.0 did not count all such rows.
        boolean isWhole = view.layoutVersion() > 0 && (skips || formulas.containsKey(view.id()));
        count = count == 0 && !isWhole ? null : count;
        rows.add(row(view.name(), null, skips ? null : count, skips ? count : null, null));
      }
    }
    return SystemRows.batch(SystemRelations.FAILURES, rows);
  }

  public static Batch sourceGaps(Catalog catalog) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (Relation relation : catalog.userRelations()) {
      if (relation instanceof Relation.Source source) {
        source
            .gaps()
            .all()
            .forEach(gap -> rows.add(row(source.name(), gap.partition(), gap.from(), gap.to())));
      }
    }
    return SystemRows.batch(SystemRelations.SOURCE_GAPS, rows);
  }

  /** Returns null for a view that may have started late, and has no record of where. */
  private static @Nullable Long firstOffset(
      Relation.View view, RelationId source, int partition, long origin) {
    if (view.hasUnknownStart(source)) {
      return null;
    }
    List<Long> starts = view.starts().getOrDefault(source, List.of());
    return partition < starts.size() ? starts.get(partition) : origin;
  }
}
