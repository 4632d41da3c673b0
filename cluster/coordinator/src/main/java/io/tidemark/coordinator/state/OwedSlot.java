package io.tidemark.coordinator.state;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.protocol.CommittedEpoch;
import java.util.List;

/**
 * The replication slot of a source that was dropped or has moved, until it is known to be gone.
 * PostgreSQL would otherwise keep all its log from then on. No backup has these, since a copy must
 * drop nothing of its original's.
 *
 * @param server where the source has last made it
 * @param lsn how far it can have come
 * @param hasMoved whether the source has only got another address, which may lead to the same slot
 */
public record OwedSlot(Relation.Source source, String server, long lsn, boolean hasMoved) {
  /** Returns the slots of the sources that only the first catalog has, or has elsewhere. */
  static List<OwedSlot> between(Catalog before, Catalog after, CommittedEpoch latest) {
    return before.sources().stream()
        .filter(source -> SlotOptions.areIn(source) && SlotOptions.of(source).owner() != null)
        .filter(source ->
            !(after.find(source.id()).orElse(null) instanceof Relation.Source next
                && SlotOptions.haveSameAddress(source, next)))
        .map(source ->
            new OwedSlot(source, "", Long.MAX_VALUE, after.find(source.id()).isPresent())
                .after(latest))
        .toList();
  }

  /** Later epochs may still move the slot on. */
  OwedSlot after(CommittedEpoch epoch) {
    SlotState read = SlotState.of(epoch.sources().get(source.id()));
    boolean isSameSlot = read.snapshot() == SlotOptions.of(source).snapshot();
    if (read.server().isEmpty()
        || (hasMoved && !server.isEmpty() && !(isSameSlot && read.server().equals(server)))) {
      return this;
    }
    return new OwedSlot(source, read.server(), isSameSlot ? read.lsn() : Long.MAX_VALUE, hasMoved);
  }

  /** Returns whether the source, as it is now, has committed a snapshot that has another slot. */
  public boolean isReplacedIn(CommittedEpoch epoch, Relation.Source moved) {
    SlotState read = SlotState.of(epoch.sources().get(source.id()));
    return read.snapshot() == SlotOptions.of(moved).snapshot()
        && (read.snapshot() > SlotOptions.of(source).snapshot() || !read.server().equals(server));
  }
}
