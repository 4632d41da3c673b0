package io.tidemark.query;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One replica as {@link EarlierRows} shows it. */
record EarlierReader(ShardReader later, Map<TableId, ShardReader> earlier) implements ShardReader {
  /** Throws as {@link ShardReader#at} does. */
  static EarlierReader of(ShardReader later, Map<TableId, Long> epochs) {
    Map<TableId, ShardReader> earlier = new HashMap<>();
    epochs.forEach((table, epoch) -> earlier.put(table, later.at(epoch)));
    return new EarlierReader(later, earlier);
  }

  private ShardReader readerOf(TableId table) {
    return earlier.getOrDefault(table, later);
  }

  private EarlierReader with(UnaryOperator<ShardReader> change) {
    Map<TableId, ShardReader> changed = new HashMap<>(earlier);
    changed.replaceAll((_, reader) -> change.apply(reader));
    return new EarlierReader(change.apply(later), changed);
  }

  @Override
  public void get(TableId table, BytesVector keys, BytesVector values) {
    readerOf(table).get(table, keys, values);
  }

  @Override
  public int scan(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    return readerOf(table).scan(table, range, after, limit, keys, values);
  }

  @Override
  public Stride stride(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    return readerOf(table).stride(table, range, after, limit, keys, values);
  }

  @Override
  public int scanBackward(
      TableId table, KeyRange range, int limit, BytesVector keys, BytesVector values) {
    return readerOf(table).scanBackward(table, range, limit, keys, values);
  }

  @Override
  public long approximateRows(TableId table) {
    return readerOf(table).approximateRows(table);
  }

  @Override
  public ShardReader inMemory() {
    return with(ShardReader::inMemory);
  }

  @Override
  public ShardReader changedSince(long earlierEpoch, boolean before) {
    return with(reader -> reader.changedSince(earlierEpoch, before));
  }
}
