package io.tidemark.storage.shard;

import io.tidemark.storage.Holding;
import io.tidemark.storage.Holding.Purpose;
import io.tidemark.types.RelationId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds up the holdings of a node's replicas. */
public final class Holdings {
  private record Account(@Nullable RelationId relation, Purpose purpose) {}

  private final Map<Account, Holding> sums = new LinkedHashMap<>();
  private long memoryBytes;

  public void add(@Nullable RelationId relation, Purpose purpose, long memory, long disk) {
    if (memory > 0 || disk > 0) {
      memoryBytes += memory;
      sums.merge(
          new Account(relation, purpose),
          new Holding(relation, purpose, memory, disk),
          (sum, _) ->
              new Holding(relation, purpose, sum.memoryBytes() + memory, sum.diskBytes() + disk));
    }
  }

  public long memoryBytes() {
    return memoryBytes;
  }

  public List<Holding> list() {
    return List.copyOf(sums.values());
  }
}
