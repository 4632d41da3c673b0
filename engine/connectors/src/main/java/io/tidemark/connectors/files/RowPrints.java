package io.tidemark.connectors.files;

import com.google.common.hash.Hashing;
import io.tidemark.connectors.parquet.DecodedRows;
import io.tidemark.connectors.parquet.FileColumns;
import io.tidemark.connectors.parquet.GroupRows;
import io.tidemark.connectors.parquet.RowShape;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Hashes the rows of files by the source's columns, so that neither their writer nor their order
 * matters. Its calls block, and throw an {@link io.tidemark.runtime.ObjectStoreFailure}.
 */
record RowPrints(RowShape shape, FileFolder folder, ReadingRoom room) {
  /** Returns the hashes of a few rows near a file's start. */
  long[] someOf(FoundFile file, int most) {
    long[] first = of(file, _ -> true, false);
    int step = Math.max(1, Math.ceilDiv(first.length, most));
    return LongStream.range(0, Math.ceilDiv(first.length, step))
        .map(i -> first[(int) i * step])
        .toArray();
  }

  /** Returns those of all its rows' hashes that are wanted. */
  long[] allOf(FoundFile file, LongPredicate isWanted) {
    return of(file, isWanted, true);
  }

  private long[] of(FoundFile file, LongPredicate isWanted, boolean isWhole) {
    return room.patiently(memory -> read(file, isWanted, isWhole, memory));
  }

  private long[] read(
      FoundFile file, LongPredicate isWanted, boolean isWhole, LongConsumer memory) {
    FileColumns columns = new FileColumns(folder.open(file.object(), memory), shape);
    RowCodec codec = RowCodec.of(shape.columns().stream().map(Column::type).toList());
    BitSet all = new BitSet();
    all.set(0, shape.columns().size());
    BytesVector encoded = new BytesVector();
    LongStream.Builder found = LongStream.builder();
    for (int group = 0; group < file.groupRows().length; group++) {
      long[] held = {0};
      GroupRows rows =
          GroupRows.open(columns, group, 0, all, false, memory.andThen(bytes -> held[0] += bytes));
      while (rows.hasNext()) {
        DecodedRows slice = rows.next();
        encoded.clear();
        codec.encode(
            Arrays.stream(slice.columns()).map(Objects::requireNonNull).toArray(Vector[]::new),
            null,
            slice.size(),
            encoded);
        for (int row = 0; row < encoded.size; row++) {
          long hash =
              Hashing.farmHashFingerprint64()
                  .hashBytes(encoded.data, encoded.starts[row], encoded.lengths[row])
                  .asLong();
          if (isWanted.test(hash)) {
            found.add(hash);
          }
        }
        if (!isWhole) {
          return found.build().toArray();
        }
      }
      memory.accept(-held[0]);
    }
    return found.build().toArray();
  }
}
