package io.tidemark.upgrade;

import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import java.util.Optional;

/**
 * Finds the upsert sources that 0.1.0 or 0.2.0 may have left with outdated rows. Those releases
 * went on serving a key's old row after they had rejected its update, and did not note the key.
 */
final class RejectedUpserts {
  private static final Defect OUTDATED_ROWS =
      new Defect(
          "releases before 0.3.0 kept a key's old row when they rejected its update, and tidemark.rejected_events has had events of this source",
          0,
          null);

  private RejectedUpserts() {}

  /** Judges a source by what the coordinators know of its rejections. */
  static Optional<Defect> counted(
      Relation.Source source, CommittedEpoch epoch, Provenance provenance) {
    boolean hasRejected =
        listOf(source, epoch).filter(list -> list.count() > 0).isPresent()
            || epoch.errors().stream()
                .anyMatch(error -> error.view().equals(source.id()) && error.isOfRows());
    return Optional.of(OUTDATED_ROWS)
        .filter(_ ->
            hasRejected
                && Upserts.feed(source)
                && provenance.mayPredate(Release.V0_3, source.id()));
  }

  private static Optional<RejectedOffsets> listOf(Relation.Source source, CommittedEpoch epoch) {
    return Optional.ofNullable(epoch.sources().get(source.id())).map(SourceProgress::rejected);
  }
}
