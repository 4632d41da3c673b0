package io.tidemark.query.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.layout.KeyEncoder;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.operator.Expressions;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.shard.ScatteredReads;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joint runs of a query that looks up whole keys, and computes its columns from each row alone. */
public final class JointLookup implements JointRun {
  private static final int MAX_KEYS_PER_RUN = 32;
  private static final int LIGHT_BYTES = 64 << 10;
  private static final Batch NO_ROWS = new Batch(new Vector[0], 0);

  private final StoredLayout layout;
  private final RowReader.OfSingleRows reader;
  private final Evaluator outputs;

  /** Computes {@link KeyPart}s' expressions from a row of parameters. */
  private final Evaluator keyValues;

  private final boolean listsKeys;
  private final int[] usedParameters;
  private final Vector[] parameterColumns;
  private final Vector[] keyColumns;
  private final BytesVector listed = new BytesVector();
  private final BytesVector keys = new BytesVector();
  private final BytesVector values = new BytesVector();
  private final BytesVector found = new BytesVector();
  private final BytesVector key = new BytesVector();
  private @Nullable KeyEncoder encoder;
  private int shardCount;

  // For each run.
  private int[] listedEnds = {};
  private int[] rowCounts = {};

  /** For each of the keys, its run. */
  private int[] owners = {};

  private final long[] byShard = new long[MAX_KEYS_PER_RUN];

  private JointLookup(
      StoredLayout layout,
      RowReader.OfSingleRows reader,
      List<Expr> keyExpressions,
      boolean listsKeys,
      List<Expr> outputs) {
    this.layout = layout;
    this.reader = reader;
    this.listsKeys = listsKeys;
    this.outputs = Evaluator.strict(outputs);
    List<Expr.Parameter> used = Expressions.parameters(keyExpressions.stream());
    usedParameters = used.stream().mapToInt(Expr.Parameter::index).toArray();
    parameterColumns = Batch.vectorsOf(used.stream().map(Expr::type).toList());
    keyValues =
        Evaluator.strict(
            Expr.map(
                keyExpressions,
                value ->
                    Expressions.mapLeaves(
                        value,
                        leaf ->
                            leaf instanceof Expr.Parameter
                                ? new Expr.ColumnRef(used.indexOf(leaf), leaf.type())
                                : leaf)));
    keyColumns = Batch.vectorsOf(keyTypes(layout));
  }

  /**
   * Returns one if the look-up is of the kind.
   *
   * @param parts one for each column of the layout's whole key
   * @param outputs the result's columns, as expressions of the stored ones
   */
  public static Optional<JointRun> of(
      StoredLayout layout, List<KeyPart> parts, List<Expr> outputs) {
    List<Expr> keyExpressions = parts.stream().flatMap(JointLookup::expressionsOf).toList();
    boolean listsKeys =
        parts.size() == 1
            && (keyExpressions.size() > 1 || parts.getFirst() instanceof KeyPart.Elements);
    for (int i = 0; i < parts.size(); i++) {
      if (!fits(parts.get(i), keyTypes(layout).get(i), listsKeys)) {
        return Optional.empty();
      }
    }
    if (parts.isEmpty()
        || Expressions.useEpoch(Stream.concat(keyExpressions.stream(), outputs.stream()))
        || !Expressions.parameters(outputs.stream()).isEmpty()
        || outputs.stream().anyMatch(JointLookup::mayGrow)) {
      return Optional.empty();
    }
    return layout.newReader(Expressions.columns(new BitSet(), outputs.stream()))
            instanceof RowReader.OfSingleRows reader
        ? Optional.of(new JointLookup(layout, reader, keyExpressions, listsKeys, outputs))
        : Optional.empty();
  }

  @Override
  public Batch run(ShardAccess shards, List<? extends Member> members) {
    int runs = members.size();
    rowCounts = Scratch.atLeast(rowCounts, runs);
    Arrays.fill(rowCounts, 0, runs, 0);
    try {
      fetch(chooseKeys(shards, listKeys(shards, members), members), members);
      if (keys.size == 0) {
        return NO_ROWS;
      }
      Batch rows = reader.read(keys, values);
      if (reader.failures().isEmpty()) {
        for (int row = 0; row < rows.size(); row++) {
          rowCounts[owners[reader.entryOf(row)]]++;
        }
        return outputs.evaluate(rows);
      }
    } catch (SqlException _) {
      // Alone, only the runs that have caused it fail.
    }
    Arrays.fill(rowCounts, 0, runs, UNANSWERED);
    return NO_ROWS;
  }

  @Override
  public int rowCount(int run) {
    return rowCounts[run];
  }

  /** Fills {@link #listed} with all runs' keys, and returns their shards. */
  private int[] listKeys(ShardAccess shards, List<? extends Member> members) {
    int runs = members.size();
    for (int i = 0; i < usedParameters.length; i++) {
      parameterColumns[i].clear();
      for (int run = 0; run < runs; run++) {
        parameterColumns[i].addFrom(members.get(run).parameters()[usedParameters[i]], 0);
      }
    }
    Vector[] computed = keyValues.evaluate(new Batch(parameterColumns, runs)).columns();
    for (Vector column : keyColumns) {
      column.clear();
    }
    listedEnds = Scratch.atLeast(listedEnds, runs);
    for (int run = 0; run < runs; run++) {
      if (listsKeys) {
        addList(computed, run);
      } else {
        addKey(computed, run);
      }
      listedEnds[run] = keyColumns[0].size;
    }
    if (encoder == null || shardCount != shards.shardCount()) {
      shardCount = shards.shardCount();
      encoder = layout.newKeyEncoder(keyColumns.length, shardCount);
    }
    return encoder.encode(keyColumns, keyColumns[0].size, listed);
  }

  private void addKey(Vector[] columns, int run) {
    for (Vector column : columns) {
      if (column.isNull(run)) {
        return;
      }
    }
    for (int i = 0; i < columns.length; i++) {
      keyColumns[i].addFrom(columns[i], run);
    }
  }

  private void addList(Vector[] alternatives, int run) {
    for (Vector alternative : alternatives) {
      if (alternative.isNull(run)) {
        continue;
      }
      if (!(alternative instanceof ObjectVector arrays)) {
        keyColumns[0].addFrom(alternative, run);
        continue;
      }
      Vector elements = (Vector) arrays.values[run];
      if (elements.size > MAX_KEYS_PER_RUN) {
        rowCounts[run] = UNANSWERED;
        return;
      }
      for (int i = 0; i < elements.size; i++) {
        if (!elements.isNull(i)) {
          keyColumns[0].addFrom(elements, i);
        }
      }
    }
  }

  /**
   * Takes each run's distinct keys, in the order in which a run alone has them, and returns their
   * readers. It asks other nodes for the keys that have none.
   */
  private @Nullable ShardReader[] chooseKeys(
      ShardAccess shards, int[] shardOfKey, List<? extends Member> members) {
    keys.clear();
    owners = Scratch.atLeast(owners, listed.size);
    @Nullable ShardReader[] readers = new ShardReader[listed.size];
    for (int run = 0, next = 0; run < members.size(); run++) {
      int first = keys.size;
      RemoteKeys asked = null;
      int count = 0;
      for (; next < listedEnds[run]; next++) {
        byShard[count++] = (long) shardOfKey[next] << Integer.SIZE | next;
      }
      if (count > 1) {
        Arrays.sort(byShard, 0, count);
      }
      for (int i = 0; i < count; i++) {
        if (!isRepeated(i)) {
          owners[keys.size] = run;
          readers[keys.size] = shards.local(shardAt(i));
          if (readers[keys.size] == null && members.get(run).awaited() == null) {
            asked = asked == null ? new RemoteKeys() : asked;
            key.clear();
            key.addFrom(listed, (int) byShard[i]);
            asked.ask(keys.size - first, shards, shardAt(i), layout.table(), key);
          }
          keys.addFrom(listed, (int) byShard[i]);
        }
      }
      if (asked != null) {
        FittingRows.truncate(keys, first);
        rowCounts[run] = UNANSWERED;
        members.get(run).await(asked);
      }
    }
    return readers;
  }

  private boolean isRepeated(int place) {
    for (int i = place - 1; i >= 0 && shardAt(i) == shardAt(place); i--) {
      if (Arrays.equals(listed.bytes((int) byShard[i]), listed.bytes((int) byShard[place]))) {
        return true;
      }
    }
    return false;
  }

  private int shardAt(int place) {
    return (int) (byShard[place] >> Integer.SIZE);
  }

  /** Gets the keys' values. Those of a run that cannot have them all become NULL. */
  private void fetch(@Nullable ShardReader[] readers, List<? extends Member> members) {
    values.clear();
    boolean[] isFound = ScatteredReads.get(readers, layout.table(), keys, found);
    for (int i = 0, place = 0; i < keys.size; i++) {
      place = i > 0 && owners[i] == owners[i - 1] ? place + 1 : 0;
      RemoteKeys remote = members.get(owners[i]).awaited();
      key.clear();
      if (values.used > LIGHT_BYTES
          || !((remote != null && remote.has(place))
              ? remote.addTo(place, key, values)
              : getInPlace(readers[i], i, isFound[i]))) {
        rowCounts[owners[i]] = UNANSWERED;
        values.addNull();
      }
    }
    for (int i = 0; i < keys.size; i++) {
      if (rowCounts[owners[i]] == UNANSWERED) {
        values.setNull(i);
      }
    }
  }

  private boolean getInPlace(@Nullable ShardReader local, int index, boolean isFound) {
    if (isFound) {
      values.addFrom(found, index);
      return true;
    }
    key.addFrom(keys, index);
    return local != null
        && KeyRead.tryInPlace(values, values, () -> local.get(layout.table(), key, values));
  }

  private static List<SqlType> keyTypes(StoredLayout layout) {
    return layout.keyColumns().stream().map(layout.relation().types()::get).toList();
  }

  private static Stream<Expr> expressionsOf(KeyPart part) {
    return switch (part) {
      case KeyPart.Constants(List<Expr> constants) -> constants.stream();
      case KeyPart.Elements(Expr array) -> Stream.of(array);
      case KeyPart.Outer _, KeyPart.Null _, KeyPart.Between _ -> Stream.empty();
    };
  }

  /** Returns whether a part has few values, which its column can hold as they are. */
  private static boolean fits(KeyPart part, SqlType column, boolean mayList) {
    Vector held = Vector.of(column);
    return !(held instanceof ObjectVector)
        && switch (part) {
          case KeyPart.Constants(List<Expr> constants) ->
              constants.size() <= (mayList ? MAX_KEYS_PER_RUN : 1)
                  && constants.stream()
                      .allMatch(value -> Vector.of(value.type()).getClass() == held.getClass());
          case KeyPart.Elements(Expr array) ->
              mayList
                  && Vector.of(requireNonNull(array.type().element())).getClass()
                      == held.getClass();
          case KeyPart.Outer _, KeyPart.Null _, KeyPart.Between _ -> false;
        };
  }

  private static boolean mayGrow(Expr output) {
    Vector vector = Vector.of(output.type());
    return !(output instanceof Expr.ColumnRef)
        && (vector instanceof BytesVector || vector instanceof ObjectVector);
  }
}
