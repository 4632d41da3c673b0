package io.tidemark.coordinator.state;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.protocol.CommittedEpoch;
import java.util.List;

/**
 * The replication slot of a dropped source, until it is known to be gone. PostgreSQL would
 * otherwise keep all its log from then on. No backup has these, since a copy must drop nothing of
 * its original's.
 *
 * @param server where the source has last made it
 * @param lsn how far it can have come
 */
public record OwedSlot(Relation.Source source, String server, long lsn) {
  /** Returns the slots of the sources that only the first catalog has. */
  static List<OwedSlot> between(Catalog before, Catalog after, CommittedEpoch latest) {
    return before.sources().stream()
        .filter(source -> SlotOptions.areIn(source) && after.find(source.id()).isEmpty())
        .filter(source -> SlotOptions.of(source).owner() != null)
        .map(source -> new OwedSlot(source, "", Long.MAX_VALUE).after(latest))
        .toList();
  }

  /** Epochs that began before the drop still move the slot on. */
  OwedSlot after(CommittedEpoch epoch) {
    SlotState read = SlotState.of(epoch.sources().get(source.id()));
    long end = read.snapshot() == SlotOptions.of(source).snapshot() ? read.lsn() : Long.MAX_VALUE;
    return read.server().isEmpty() ? this : new OwedSlot(source, read.server(), end);
  }
}
