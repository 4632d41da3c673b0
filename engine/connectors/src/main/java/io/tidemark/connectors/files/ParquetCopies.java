package io.tidemark.connectors.files;

import io.tidemark.connectors.SourceType;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.source.FileCopies;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** COPY from and to Parquet files. */
public record ParquetCopies(SourceType.Surroundings surroundings) implements FileCopies {
  private static final String FORMAT = "format";

  @Override
  public Input read(
      Map<String, String> options,
      List<Column> columns,
      List<Integer> given,
      List<Vector> defaults) {
    return new ParquetImport(
        folderOf(options), ReadingRoom.of(surroundings), columns, given, defaults);
  }

  @Override
  public Output write(Map<String, String> options, List<Column> columns, LongConsumer memory) {
    return new ParquetExport(folderOf(options), columns, memory);
  }

  private FileFolder folderOf(Map<String, String> options) {
    if (!"parquet".equalsIgnoreCase(options.get(FORMAT))) {
      throw SqlException.unsupported("COPY with a URL and without FORMAT parquet");
    }
    for (String name : options.keySet()) {
      if (!name.equals(FORMAT) && !FilePlace.OPTIONS.contains(name)) {
        throw SqlException.unsupported("the option \"%s\" with FORMAT parquet".formatted(name));
      }
    }
    FilePlace place = FilePlace.of("COPY", options);
    return new FileFolder(place, surroundings.objectStore(place.store()));
  }

  /** Runs calls of a store for a client. */
  static <T extends @Nullable Object> T forClient(Supplier<T> calls) {
    try {
      return calls.get();
    } catch (ObjectStoreFailure e) {
      throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, e.getMessage());
    }
  }
}
