package io.tidemark.plan.state;

import io.tidemark.types.RelationId;
import java.util.List;

/**
 * What queries read in place of a table that is in the middle of a large write. Nothing else can
 * change the table meanwhile, so these are its rows until the write is over.
 *
 * @param epoch the last at which none of the write was stored. It stays readable for as long as any
 *     epoch that names it.
 * @param indexes those of the table that can be read at that epoch
 * @param views those that can be read at that epoch and are made from nothing but the table, with
 *     their indexes
 */
public record PriorVersion(long epoch, List<RelationId> indexes, List<RelationId> views) {
  public PriorVersion(long epoch, List<RelationId> indexes) {
    this(epoch, indexes, List.of());
  }

  public PriorVersion withoutViews() {
    return new PriorVersion(epoch, indexes);
  }
}
