package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.Expr;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of a view, a user's table or an upsert source are stored. It is immutable, and the
 * same in every catalog that has the relation.
 */
public sealed interface StoredLayout
    permits GroupedLayout, ListedLayout, ChunkedLayout, CountedLayout, KeyedLayout {
  static StoredLayout of(ViewGraph graph) {
    return switch (graph.nodes().getLast()) {
      case OperatorNode.Grouping grouping ->
          new GroupedLayout(graph.relation(), grouping, graph.output());
      case OperatorNode.Upserting(NodeInput input, _, TableId table, _) ->
          new KeyedLayout(
              graph.relation(),
              table,
              input.placement().shardColumns(),
              input.placement().shardColumns().size());
      case OperatorNode.Following(NodeInput input, _, TableId table, _) -> {
        List<Integer> key = input.placement().shardColumns();
        yield new KeyedLayout(graph.relation(), table, key, key.size());
      }
      case OperatorNode.LateListing slots ->
          new KeyedLayout(graph.relation(), slots.table(), List.of(0), 0);
      case OperatorNode.SmallTopN listing ->
          new ListedLayout(graph.relation(), listing, graph.output());
      case OperatorNode.Appending appending ->
          new ChunkedLayout(graph.relation(), appending.table(), appending.input().placement());
      case OperatorNode.Storing(NodeInput input, TableId table) ->
          new CountedLayout(graph.relation(), table, input.placement(), input.key());
      case OperatorNode.Sinking(NodeInput input, TableId table, _) ->
          new CountedLayout(graph.relation(), table, input.placement(), input.key());
      default -> throw new InvariantViolation(graph.relation().name() + " ends without a table");
    };
  }

  /** Returns the layout of a table that statements write. */
  static StoredLayout ofWritten(Relation.Table table) {
    boolean keyed = !table.primaryKey().isEmpty();
    TableId id = new TableId(table.id(), ViewGraph.STORED_PART, keyed);
    return keyed
        ? new KeyedLayout(table, id, table.primaryKey(), 0)
        : new CountedLayout(table, id, Distribution.singleton(), List.of());
  }

  Relation relation();

  /** Returns the table that holds the rows in each shard, which also says if it is ordered. */
  TableId table();

  /** Returns the columns that each stored key starts with, in order. There may be none. */
  List<Integer> keyColumns();

  /** Returns how the {@link #keyColumns} sort, up to the first that is stored as another type. */
  default List<SortKey> keyOrder() {
    return SortKey.ascending(keyColumns());
  }

  /**
   * Returns whether {@link #keyColumns} make up the whole key, so that its rows can be fetched with
   * a get. Otherwise they are a prefix, to be scanned for in an ordered table.
   */
  boolean hasWholeKey();

  /** Returns whether all rows are in the singleton shard. */
  default boolean isSingleton() {
    return shardKeyLength() == 0;
  }

  /**
   * Returns how many of the {@link #keyColumns} pick the shard: 0 for the singleton shard, and more
   * than there are if no look-up can tell the shard.
   */
  int shardKeyLength();

  /** Returns the bands that the rows lie in, if they do. */
  default Distribution.@Nullable Banded bands() {
    return null;
  }

  /** Returns how many of the {@link #keyColumns} pick the shard, or at least its band. */
  default int bandKeyLength() {
    Distribution.Banded bands = bands();
    return bands == null ? shardKeyLength() : bands.bandKeyLength();
  }

  /** Returns over how many neighbouring shards the rows lie that share this many key columns. */
  default int spreadOf(int columnCount, int shardCount) {
    if (columnCount >= shardKeyLength()) {
      return 1;
    }
    Distribution.Banded bands = bands();
    return bands != null && columnCount >= bands.bandKeyLength()
        ? bands.width(shardCount)
        : shardCount;
  }

  /** Returns an encoder of the first {@code columnCount} key columns, for one thread. */
  default KeyEncoder newKeyEncoder(int columnCount, int shardCount) {
    return new PrefixEncoder(
        this, SortKey.fields(keyOrder().subList(0, columnCount), relation().types()), shardCount);
  }

  /**
   * Returns about how many bytes a row may have in some columns without storing them, since they
   * were added later with a default.
   */
  default long defaultBytes(BitSet wanted) {
    List<Expr.Literal> added = relation().addedValues();
    int first = relation().columns().size() - added.size();
    long bytes = 0;
    for (int i = 0; i < added.size(); i++) {
      String text = added.get(i).text();
      bytes += text != null && wanted.get(first + i) ? text.length() : 0;
    }
    return bytes;
  }

  /** Returns whether a batch may take megabytes more than it does in the store. */
  default boolean hasLongDefaults(BitSet wanted) {
    return defaultBytes(wanted) > 1024;
  }

  /**
   * Returns whether reads compute something that can fail. Its reader is then a {@link
   * GroupReader}.
   */
  default boolean hasFallibleFormulas() {
    return false;
  }

  /** Returns a decoder for one thread. Columns that are not wanted may be empty vectors. */
  default RowDecoder newDecoder(BitSet wanted) {
    RowReader reader = newReader(wanted);
    return (keys, values) -> {
      Batch rows = reader.read(keys, values);
      if (!reader.failures().isEmpty()) {
        throw reader.failures().getFirst().in(relation());
      }
      return rows;
    };
  }

  /** Like {@link #newDecoder}, for callers that go on past rows with errors. */
  RowReader newReader(BitSet wanted);

  /** Returns the keys under which these rows are stored, unless they are groups or in chunks. */
  BytesVector keysOf(Batch rows);

  /** Returns a writer of a user's table, for one thread. */
  RowWriter newWriter();
}
