package io.tidemark.connectors.files;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.parquet.ParquetOutput;
import io.tidemark.connectors.parquet.RowTable;
import io.tidemark.plan.source.FileCopies;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Writes rows to one file, or to a prefix: numbered files, then the {@linkplain JobMarks mark} that
 * counts them, and the one that other readers wait for. Each is made in memory, and appears whole.
 */
final class ParquetExport implements FileCopies.Output {
  private static final String SUCCESS = "_SUCCESS";
  private static final int GROUP_ROWS = 122_880;
  private static final long GROUP_BYTES = 4 << 20;
  private static final long FILE_BYTES = 8 << 20;

  /** A file's array doubles as it grows, and is copied once more. */
  private static final int COPIES = 3;

  private static final long MOST_BYTES_OF_ONE_FILE = 256 << 20;

  private final FileFolder folder;
  private final List<Column> columns;
  private final LongConsumer memory;
  private final Vector[] group;
  private final List<String> written = new ArrayList<>();
  private int rows;
  private long groupBytes;
  private @Nullable RowTable table;
  private @Nullable ParquetOutput file;
  private boolean hasLooked;

  ParquetExport(FileFolder folder, List<Column> columns, LongConsumer memory) {
    this.folder = folder;
    this.columns = columns;
    this.memory = memory;
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "a Parquet file cannot have two columns named \"%s\"; rename one with AS"
                .formatted(column.name()));
      }
    }
    if (columns.isEmpty()) {
      throw SqlException.unsupported("a Parquet file without columns");
    }
    group = Batch.vectorsOf(columns.stream().map(Column::type).toList());
  }

  private boolean isOneFile() {
    return !folder.place().name().isEmpty();
  }

  @Override
  public void add(Batch batch) {
    requireEmpty();
    for (int column = 0; column < group.length; column++) {
      for (int row = 0; row < batch.size(); row++) {
        groupBytes += Vector.ROW_BYTES + batch.column(column).memoryBytes(row);
      }
    }
    account();
    for (int column = 0; column < group.length; column++) {
      group[column].addRange(batch.column(column), 0, batch.size());
    }
    rows += batch.size();
    if (rows >= GROUP_ROWS || groupBytes >= GROUP_BYTES) {
      endGroup();
      if (!isOneFile() && fileBytes() >= FILE_BYTES) {
        endFile();
      }
    }
  }

  @Override
  public void finish() {
    requireEmpty();
    // An empty result still says what its columns are.
    if (rows > 0 || written.isEmpty()) {
      endGroup();
    }
    if (file != null) {
      endFile();
    }
    if (!isOneFile()) {
      create(JobMarks.nameOfCount(written.size()), new byte[0]);
      create(SUCCESS, new byte[0]);
    }
    written.clear();
  }

  private long fileBytes() {
    return file == null ? 0 : file.written().limit();
  }

  private void account() {
    try {
      if (fileBytes() > MOST_BYTES_OF_ONE_FILE) {
        throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a file has at most 256 MiB");
      }
      memory.accept(COPIES * (groupBytes + fileBytes()));
    } catch (SqlException e) {
      throw isOneFile()
          ? new SqlException(
              e.state(), e.getMessage() + "; a URL without .parquet gets several smaller files")
          : e;
    }
  }

  private void endGroup() {
    Batch batch = new Batch(group, rows);
    table = table == null ? new RowTable(columns, batch) : table;
    file = file == null ? table.newFile() : file;
    table.write(batch, file);
    Arrays.stream(group).forEach(Vector::clear);
    rows = 0;
    groupBytes = 0;
    account();
  }

  private void endFile() {
    create(
        isOneFile() ? folder.place().name() : JobMarks.nameOfPart(written.size()),
        requireNonNull(file).finish(Map.of()));
    file = null;
  }

  private void requireEmpty() {
    if (!hasLooked && !ParquetCopies.forClient(folder::isEmpty)) {
      throw notEmpty();
    }
    hasLooked = true;
  }

  /** Of two exports to one place, only one makes the first file. */
  private void create(String name, byte[] contents) {
    boolean isMade;
    try {
      isMade = folder.store().create(name, contents);
    } catch (ObjectStoreFailure e) {
      // It may have been written all the same. Only a first file can be another export's.
      boolean isFirst = written.isEmpty();
      if (!isFirst) {
        written.add(name);
      }
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          e.getMessage()
              + (isFirst && e.isPassing() ? "; that file may have been written nonetheless" : ""));
    }
    if (!isMade) {
      throw notEmpty();
    }
    written.add(name);
  }

  private SqlException notEmpty() {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "%s %s, and COPY overwrites nothing"
            .formatted(folder.place(), isOneFile() ? "exists already" : "is not empty"));
  }

  @Override
  public void close() {
    try {
      written.reversed().forEach(folder.store()::delete);
    } catch (ObjectStoreFailure e) {
      LoggerFactory.getLogger(ParquetExport.class)
          .warn("A failed COPY has left files behind: {}", e.getMessage());
    }
  }
}
