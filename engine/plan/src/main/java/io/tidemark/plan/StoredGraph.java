package io.tidemark.plan;

import io.tidemark.types.Compaction;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A view's physical graph as the catalog holds it. Only the dataflow looks inside. It is compiled
 * before the coordinators give out ids, so the ids in it are translated when it is read.
 *
 * @param compiledAs the id by which it names its own view
 * @param inputs for each id by which it names an input, the id of that relation now
 * @param tables null if a release up to 0.4.0 stored it. It follows from the graph, for those who
 *     do not read that.
 */
public record StoredGraph(
    byte[] encoded,
    RelationId compiledAs,
    SortedMap<RelationId, RelationId> inputs,
    @Nullable TableCount tables) {
  /**
   * How many of the store's tables a view fills, once it has many keys.
   *
   * @param elsewhere the sum of those that lie in only a few shards
   */
  public record TableCount(int inEachShard, int elsewhere) {
    public long in(int shardCount) {
      return (long) inEachShard * shardCount + elsewhere;
    }
  }

  /** Release 0.4.0 stored graphs of any size uncompressed. */
  public StoredGraph {
    encoded = Compaction.of(encoded);
  }

  public StoredGraph renumbered(UnaryOperator<RelationId> ids) {
    SortedMap<RelationId, RelationId> moved = new TreeMap<>(inputs);
    moved.replaceAll((_, id) -> ids.apply(id));
    return new StoredGraph(encoded, compiledAs, moved, tables);
  }

  /** Returns the relation that an id in a view's graph stands for. */
  public RelationId meaningOf(RelationId id, RelationId view) {
    return id.equals(compiledAs) ? view : inputs.getOrDefault(id, id);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StoredGraph that
        && Arrays.equals(encoded, that.encoded)
        && compiledAs.equals(that.compiledAs)
        && inputs.equals(that.inputs);
  }

  @Override
  public int hashCode() {
    return Objects.hash(encoded.length, compiledAs, inputs);
  }

  @Override
  public String toString() {
    return "a graph of %d bytes".formatted(encoded.length);
  }
}
