package io.tidemark.dataflow.accumulator;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.Bytes;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** One group's items in the order of their bytes, each with the number of its copies. */
interface SortedItems {
  /** Walks forward from an item, or backward from the one before it. It need not be there. */
  Iterator<Map.Entry<byte[], Long>> walk(byte[] start, boolean backward);

  static SortedItems of(NavigableMap<byte[], Long> items) {
    return (start, backward) ->
        (backward ? items.headMap(start, false).descendingMap() : items.tailMap(start, true))
            .entrySet()
            .iterator();
  }

  /** Reads them from a side table, in pages that double, since most walks are short. */
  static SortedItems of(ShardReader state, TableId table, byte[] groupKey) {
    KeyRange group = KeyRange.prefixed(groupKey);
    return (start, backward) ->
        new AbstractIterator<>() {
          private final BytesVector keys = new BytesVector();
          private final BytesVector counts = new BytesVector();
          private byte[] edge = Bytes.concat(groupKey, start);
          private int limit;
          private int row;

          @Override
          protected Map.@Nullable Entry<byte[], Long> computeNext() {
            if (row == limit) {
              readPage();
            }
            if (row == keys.size) {
              return endOfData();
            }
            edge = keys.bytes(row);
            return Map.entry(
                Arrays.copyOfRange(edge, groupKey.length, edge.length), Counts.read(counts, row++));
          }

          private void readPage() {
            byte[] after = limit == 0 ? null : edge;
            limit = keys.used < ShardReader.PAGE_BYTES ? 2 * limit + 2 : limit;
            row = 0;
            keys.clear();
            counts.clear();
            var _ =
                backward
                    ? state.scanBackward(table, new KeyRange(groupKey, edge), limit, keys, counts)
                    : state.scan(table, new KeyRange(edge, group.to()), after, limit, keys, counts);
          }
        };
  }
}
