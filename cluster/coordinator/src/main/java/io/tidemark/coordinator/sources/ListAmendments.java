package io.tidemark.coordinator.sources;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.state.Migration;
import io.tidemark.coordinator.state.Proposer;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import java.util.List;

/**
 * Logs what the {@linkplain SourceMonitor.Listing listings} have found, in one record with the
 * marks of the views that this puts in doubt. It belongs to the leader's loop.
 */
public record ListAmendments(
    Connectors connectors, SourceWatch watch, Proposer proposer, Migration migration) {
  public void step(CommittedEpoch committed) {
    for (Relation.Source source : proposer.history().newestCatalog().sources()) {
      SourceMonitor.Listing listing = watch.listing(source.id());
      if (listing == null) {
        continue;
      }
      Catalog catalog = proposer.history().newestCatalog();
      SourceProgress read = committed.sources().get(source.id());
      SourceMonitor.Amendment amendment =
          listing.amend(
              source,
              read == null ? new long[0] : read.offsets(),
              countersBefore(source, catalog, committed));
      if (amendment != null) {
        proposer.define(amended(catalog, amendment));
      }
    }
  }

  /**
   * Adds to a change of the catalog what follows for the lists of the sources whose options it
   * changes. In a record of its own, that would leave a time in which views serve skipped rows.
   */
  public Catalog complete(Catalog before, Catalog after, CommittedEpoch committed) {
    Catalog catalog = after;
    for (Relation.Source source : after.sources()) {
      if (source.files() != null
          && before.find(source.id()).orElse(null) instanceof Relation.Source earlier
          && !earlier.options().equals(source.options())) {
        int counters = countersBefore(source, catalog, committed);
        SourceMonitor.Amendment amendment =
            watch.attempt(earlier, () -> connectors.amendment(source, counters));
        catalog = amendment == null ? catalog : amended(catalog, amendment);
      }
    }
    return catalog;
  }

  private Catalog amended(Catalog before, SourceMonitor.Amendment amendment) {
    Catalog catalog = before.updating(amendment.source());
    for (SourceMonitor.Doubt doubt : amendment.doubts()) {
      catalog =
          migration.mark(
              amendment.source(),
              List.of(new Defect(doubt.cause(), 0, null)),
              owner -> owner.value() < doubt.countersBefore(),
              catalog);
    }
    return catalog;
  }

  /** A view that still waits for the look will go by its outcome. */
  private int countersBefore(Relation.Source source, Catalog catalog, CommittedEpoch committed) {
    return catalog
        .views()
        .filter(view -> view.reads().contains(source.id()))
        .filter(view ->
            !view.building()
                || committed.builds().containsKey(view.id())
                || watch.mayHaveStarted(view.id()))
        .mapToInt(view -> view.id().value() + 1)
        .max()
        .orElse(0);
  }
}
