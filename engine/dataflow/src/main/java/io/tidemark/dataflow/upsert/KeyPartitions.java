package io.tidemark.dataflow.upsert;

import io.tidemark.dataflow.ViewFailure;
import io.tidemark.plan.catalog.KeyOrder;
import io.tidemark.plan.catalog.Relation;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Keeps each key of an upsert source in one partition, unless its {@link KeyOrder} allows more.
 * Tombstones and rejected records count like any other, since their order is no better known.
 */
final class KeyPartitions {
  private static final int NONE = -1;

  private KeyPartitions() {}

  /** Returns the keys that have records in several partitions, or fails the epoch if none may. */
  static BitSet spreadKeys(Relation.Source source, UpsertEvents events, StoredUpserts stored) {
    int[] homes = new int[stored.size()];
    Arrays.setAll(homes, key -> stored.has(key) ? stored.partition(key) : NONE);
    BitSet spread = new BitSet();
    for (int row = 0; row < events.size(); row++) {
      int key = events.key(row);
      int partition = events.partition(row);
      if (homes[key] == NONE) {
        homes[key] = partition;
      } else if (homes[key] != partition) {
        if (!KeyOrder.isByRecordTime(source)) {
          throw ViewFailure.keyMoved(
              source.id(), KeyOrder.whyStopped(partition, events.offset(row), homes[key]));
        }
        spread.set(key);
      }
    }
    return spread;
  }
}
