package io.tidemark.plan.state;

import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What queries read in place of a table that is in the middle of a large write. Nothing else can
 * change the table meanwhile, so these are its rows until the write is over.
 *
 * @param epoch the last at which none of the write was stored. It stays readable for as long as any
 *     epoch that names it.
 * @param indexes those of the table that can be read at that epoch
 */
public record PriorVersion(long epoch, List<RelationId> indexes) {
  /** Returns the tables and indexes that an epoch with these errors reads at earlier epochs. */
  public static Map<RelationId, Long> epochsIn(List<ViewError> errors) {
    Map<RelationId, Long> epochs = new HashMap<>();
    for (ViewError error : errors) {
      PriorVersion prior = error.prior();
      if (prior != null) {
        epochs.put(error.view(), prior.epoch);
        prior.indexes.forEach(index -> epochs.put(index, prior.epoch));
      }
    }
    return epochs;
  }
}
