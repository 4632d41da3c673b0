package io.tidemark.upgrade;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the upsert sources that 0.1.0 or 0.2.0 may have left with outdated rows. Those releases
 * went on serving a key's old row after they had rejected its update, and did not note the key.
 */
final class RejectedUpserts {
  private static final Defect OUTDATED_ROWS =
      new Defect(
          "releases before 0.3.0 kept a key's old row when they rejected its update, and tidemark.rejected_events has or may have had events of this source",
          0,
          null);

  private RejectedUpserts() {}

  /** Judges a source by what the coordinators know of its rejections. */
  static Optional<Defect> counted(
      Relation.Source source, CommittedEpoch epoch, Provenance provenance) {
    boolean hasRejected =
        listOf(source, epoch)
                .filter(list -> list.count() > 0 || mayLackSome(list, source, provenance))
                .isPresent()
            || epoch.errors().stream()
                .anyMatch(error -> error.view().equals(source.id()) && error.isOfRows());
    return Optional.of(OUTDATED_ROWS)
        .filter(
            _ -> hasRejected && Upserts.feed(source) && provenance.mayPredateThirdRelease(source));
  }

  /** Release 0.1.0 counted none. The workers list those that they store in the first epoch. */
  static boolean mayBeUncounted(Catalog catalog, CommittedEpoch epoch, Provenance provenance) {
    return readUpserts(catalog, epoch)
        .anyMatch(source ->
            listOf(source, epoch).isEmpty() && provenance.mayHaveBeenReadByFirstRelease(source));
  }

  /**
   * Judges the sources by those lists, if an epoch has them. What it has rejected itself is no
   * defect.
   */
  static Optional<SortedMap<RelationId, Defect>> uncounted(Catalog catalog, CommittedEpoch epoch) {
    Provenance provenance = new Provenance(catalog, epoch);
    SortedMap<RelationId, Defect> defects = new TreeMap<>();
    for (Relation.Source source : readUpserts(catalog, epoch).toList()) {
      RejectedOffsets list = listOf(source, epoch).orElse(null);
      if (list == null) {
        return Optional.empty();
      }
      if (list.unlisted() > 0
          || mayLackSome(list, source, provenance)
          || list.spans().stream().anyMatch(RejectedOffsets.Span::doubtful)) {
        defects.put(source.id(), OUTDATED_ROWS);
      }
    }
    return Optional.of(defects);
  }

  /** Other sources' rejected events may have pushed out the only trace of those under 0.1.0. */
  private static boolean mayLackSome(
      RejectedOffsets list, Relation.Source source, Provenance provenance) {
    return !list.isListed() && provenance.mayHaveBeenReadByFirstRelease(source);
  }

  private static Stream<Relation.Source> readUpserts(Catalog catalog, CommittedEpoch epoch) {
    return catalog.sources().stream()
        .filter(source -> Upserts.feed(source) && epoch.sources().containsKey(source.id()));
  }

  private static Optional<RejectedOffsets> listOf(Relation.Source source, CommittedEpoch epoch) {
    return Optional.ofNullable(epoch.sources().get(source.id())).map(SourceProgress::rejected);
  }
}
