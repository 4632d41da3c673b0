package io.tidemark.connectors.files;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.tidemark.connectors.parquet.DecodedRows;
import io.tidemark.connectors.parquet.FileColumns;
import io.tidemark.connectors.parquet.GroupRows;
import io.tidemark.connectors.parquet.RowShape;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Hashes the rows of files by some columns, so that neither their writer nor their order matters.
 * Its calls block, and throw an {@link ObjectStoreFailure}. A file that has gone or is damaged has
 * nothing, since the list's next revision or a reader deals with that.
 */
record RowPrints(RowShape shape, FileFolder folder, ReadingRoom room) {
  RowPrints with(List<Column> more) {
    return new RowPrints(shape.with(more), folder, room);
  }

  /** See {@link FileColumns#spareFields}. */
  List<Column> spareFieldsOf(FoundFile file) {
    return unlessLost(
        memory -> new FileColumns(folder.open(file.object(), memory), shape).spareFields(),
        List.of());
  }

  /** Returns the hashes of a few rows near a file's start. */
  long[] someOf(FoundFile file, int most) {
    return of(file, _ -> true, false).elementSet().stream()
        .mapToLong(Long::longValue)
        .sorted()
        .limit(most)
        .toArray();
  }

  /** Returns those of all its rows' hashes that are wanted. */
  Multiset<Long> allOf(FoundFile file, LongPredicate isWanted) {
    return of(file, isWanted, true);
  }

  private Multiset<Long> of(FoundFile file, LongPredicate isWanted, boolean isWhole) {
    return unlessLost(memory -> read(file, isWanted, isWhole, memory), ImmutableMultiset.of());
  }

  private <T> T unlessLost(Function<LongConsumer, T> reading, T otherwise) {
    try {
      return room.patiently(reading);
    } catch (ObjectStoreFailure e) {
      if (!e.isLoss()) {
        throw e;
      }
      return otherwise;
    }
  }

  private Multiset<Long> read(
      FoundFile file, LongPredicate isWanted, boolean isWhole, LongConsumer memory) {
    FileColumns columns = new FileColumns(folder.open(file.object(), memory), shape);
    RowCodec codec = RowCodec.of(shape.columns().stream().map(Column::type).toList());
    BitSet all = new BitSet();
    all.set(0, shape.columns().size());
    BytesVector encoded = new BytesVector();
    Multiset<Long> found = HashMultiset.create();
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
          return found;
        }
      }
      memory.accept(-held[0]);
    }
    return found;
  }
}
