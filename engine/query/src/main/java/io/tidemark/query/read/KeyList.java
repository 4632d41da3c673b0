package io.tidemark.query.read;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.layout.KeyEncoder;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The distinct keys or prefixes that a look-up wants, handed out in groups of one shard. */
final class KeyList {
  private static final int MAX_KEYS = 1 << 20;
  private static final int MAX_GROUP_KEYS = 256;

  private final OperatorContext execution;
  private final StoredLayout layout;
  private final KeyValues[] parts;
  private final Vector[] combinations;
  private final Vector[] columns;
  private final BytesVector keys = new BytesVector();
  private final KeyTable seen = new KeyTable();
  private @Nullable KeyEncoder encoder;
  private int shardCount;

  /** For each key its shard in the high half and its row of {@link #keys} in the low half. */
  private long[] sorted = new long[1];

  private int size;
  private int position;

  KeyList(OperatorContext execution, StoredLayout layout, List<KeyPart> parts) {
    List<SqlType> types =
        layout.keyColumns().stream()
            .limit(parts.size())
            .map(layout.relation().types()::get)
            .toList();
    this.execution = execution;
    this.layout = layout;
    this.parts = new KeyValues[parts.size()];
    Arrays.setAll(this.parts, i -> new KeyValues(execution, parts.get(i), types.get(i)));
    this.combinations = Batch.vectorsOf(types);
    this.columns = new Vector[parts.size()];
  }

  /** Works out the keys of this run, each of which is wanted from every shard that it may be in. */
  void evaluate() {
    int count = combine();
    size = 0;
    position = 0;
    if (count == 0) {
      return;
    }
    int[] shards = encoder().encode(columns, count, keys);
    int spread = layout.spreadOf(parts.length, shardCount);
    BitSet holders =
        spread == shardCount && spread > 1
            ? execution.context().shards().shardsWith(layout.table())
            : null;
    sorted = Scratch.atLeast(sorted, count * spread);
    if (count > 1) {
      seen.clear();
    }
    for (int row = 0, distinct = 0; row < count; row++) {
      if (!matchesNothing(row)
          && (count == 1
              || seen.intern(keys.data, keys.starts[row], keys.lengths[row]) == distinct)) {
        distinct++;
        for (int i = 0; i < spread; i++) {
          int shard = (shards[row] + i) % shardCount;
          if (holders == null || holders.get(shard)) {
            sorted[size++] = (long) shard << Integer.SIZE | row;
          }
        }
      }
    }
    Arrays.sort(sorted, 0, size);
    execution.spend(Math.max(count, size));
  }

  boolean hasMore() {
    return position < size;
  }

  /** Replaces the contents of a vector with the next keys, and returns their shard. */
  int nextGroup(BytesVector group) {
    int shard = shardAt(position);
    group.clear();
    while (position < size && shardAt(position) == shard && group.size < MAX_GROUP_KEYS) {
      group.addFrom(keys, (int) sorted[position++]);
    }
    return shard;
  }

  private int shardAt(int index) {
    return (int) (sorted[index] >> Integer.SIZE);
  }

  private KeyEncoder encoder() {
    int current = execution.context().shards().shardCount();
    if (encoder == null || shardCount != current) {
      shardCount = current;
      encoder = layout.newKeyEncoder(parts.length, current);
    }
    return encoder;
  }

  /** Fills {@link #columns} with every combination, in which outer columns vary together. */
  private int combine() {
    long constantCount = 1;
    int outerCount = 1;
    for (KeyValues part : parts) {
      part.evaluate();
      if (part.isOuter()) {
        outerCount = part.count();
      } else {
        constantCount = Math.min(constantCount * part.count(), MAX_KEYS + 1);
      }
    }
    if (constantCount * outerCount > MAX_KEYS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a condition lists more than %d keys".formatted(MAX_KEYS));
    }
    int count = (int) constantCount * outerCount;
    int stride = outerCount;
    for (int i = 0; i < parts.length; i++) {
      KeyValues part = parts[i];
      columns[i] =
          part.count() == count
              ? part.values()
              : repeat(part, part.isOuter() ? 1 : stride, count, combinations[i]);
      stride *= part.isOuter() ? 1 : part.count();
    }
    return count;
  }

  private static Vector repeat(KeyValues part, int stride, int count, Vector into) {
    into.clear();
    for (int row = 0; row < count; row++) {
      into.addFrom(part.values(), row / stride % part.count());
    }
    return into;
  }

  private boolean matchesNothing(int row) {
    for (int i = 0; i < parts.length; i++) {
      if (columns[i].isNull(row) && !parts[i].wantsNull()) {
        return true;
      }
    }
    return false;
  }
}
