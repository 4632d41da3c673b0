package io.tidemark.query.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.query.Allowance;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.operator.RowBuffer;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Sweep} has found, in the order of the shards, so that it does not matter which
 * replicas answered. Many queries read it, from any thread.
 */
final class SweptRows {
  /** The outcome of a sweep that gave up. */
  static final SweptRows TOO_MANY = new SweptRows(new BytesVector(), new BytesVector(), List.of());

  /** Decoded rows are kept for this many sets of columns. */
  private static final int MAX_SHAPES = 3;

  private final List<Chunk> chunks = new ArrayList<>();
  private final long bytes;
  private @Nullable Allowance allowance;
  private int readers;

  /** Where one shard's rows are among all that were found. */
  record Part(int shard, int from, int to) {}

  private static final class Chunk {
    final BytesVector keys = new BytesVector();
    final BytesVector values = new BytesVector();
    final Map<BitSet, Batch> decoded = new ConcurrentHashMap<>(2);
    volatile boolean wasRead;
  }

  SweptRows(BytesVector keys, BytesVector values, List<Part> parts) {
    for (Part part : parts.stream().sorted(Comparator.comparingInt(Part::shard)).toList()) {
      for (int row = part.from; row < part.to; row++) {
        if (chunks.isEmpty() || chunks.getLast().keys.size == RowSource.BATCH_ROWS) {
          chunks.add(new Chunk());
        }
        chunks.getLast().keys.addFrom(keys, row);
        chunks.getLast().values.addFrom(values, row);
      }
    }
    bytes = keys.used + values.used + 20L * keys.size;
  }

  /** Returns about how much memory it takes, once its rows have been decoded too. */
  long sizeBytes() {
    return 2 * (1 + MAX_SHAPES) * bytes;
  }

  /** Pays once for all the runs that read them, which keep them even if the cache does not. */
  synchronized void addReader(QueryMemory memory) {
    allowance = allowance == null ? memory.newAllowance() : allowance;
    allowance.cover(sizeBytes());
    readers++;
  }

  synchronized void removeReader() {
    if (--readers == 0) {
      requireNonNull(allowance).release();
    }
  }

  int chunkCount() {
    return chunks.size();
  }

  /** Decodes some of the rows. From their second reader on, that work is shared too. */
  Batch decode(int index, Shape shape, FilteredDecoder decoder) {
    Chunk chunk = chunks.get(index);
    Batch rows = chunk.decoded.get(shape.needed());
    if (rows == null) {
      rows = decoder.decode(chunk.keys, chunk.values);
      if (chunk.wasRead && decoder.mayShareRows() && chunk.decoded.size() < MAX_SHAPES) {
        RowBuffer copy = new RowBuffer(shape);
        copy.addAll(rows);
        chunk.decoded.put(shape.needed(), copy.batch());
      }
      chunk.wasRead = true;
    }
    return rows;
  }
}
