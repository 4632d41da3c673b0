package io.tidemark.connectors.files;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.connectors.json.ValueParser;
import io.tidemark.connectors.parquet.DecodedRows;
import io.tidemark.connectors.parquet.FileColumns;
import io.tidemark.connectors.parquet.GroupRows;
import io.tidemark.connectors.parquet.PagesTooLarge;
import io.tidemark.connectors.parquet.ParquetInput;
import io.tidemark.connectors.parquet.RowShape;
import io.tidemark.plan.source.FileCopies;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files under a URL one after the other, and fails at the first value that does not fit.
 */
final class ParquetImport implements FileCopies.Input {
  private final FileFolder folder;
  private final ReadingRoom room;
  private final List<Column> columns;
  private final List<Integer> given;
  private final List<Vector> defaults;
  private final RowShape shape;
  private final BitSet all = new BitSet();
  private @Nullable Queue<ObjectStore.Version> objects;

  // Of the file at hand.
  private @Nullable FileColumns file;
  private String url = "";
  private int groups;
  private int group;
  private int rowsOfGroup;
  private long rowsRead;
  private @Nullable GroupRows rows;
  private ReadingRoom.Seat seat;

  ParquetImport(
      FileFolder folder,
      ReadingRoom room,
      List<Column> columns,
      List<Integer> given,
      List<Vector> defaults) {
    this.folder = folder;
    this.room = room;
    this.columns = columns;
    this.given = given;
    this.defaults = defaults;
    shape =
        new RowShape(
            given.stream().map(columns::get).toList(),
            given.stream().map(defaults::get).toList(),
            ValueParser.DEFAULT);
    all.set(0, given.size());
    seat = room.seat();
  }

  @Override
  public @Nullable Batch next() {
    while (true) {
      try {
        return ParquetCopies.forClient(() -> advance() ? whole(requireNonNull(rows).next()) : null);
      } catch (PagesTooLarge _) {
        // It starts again at the same row, once other readers have left room.
        rows = null;
        seat.close();
        Uninterruptibles.sleepUninterruptibly(ReadingRoom.PAUSE);
      }
    }
  }

  /** Goes on to a group that has rows left, and returns false if there is none. */
  private boolean advance() {
    if (objects == null) {
      objects = new ArrayDeque<>(folder.listWhole());
    }
    while (rows == null || !rows.hasNext()) {
      if (rows != null) {
        rows = null;
        group++;
        rowsOfGroup = 0;
      }
      seat.close();
      seat = room.seat();
      if (group < groups) {
        rows = GroupRows.open(requireNonNull(file), group, rowsOfGroup, all, false, seat);
      } else if (objects.isEmpty()) {
        return false;
      } else {
        ParquetInput input = folder.open(objects.element(), seat);
        file = new FileColumns(input, shape);
        url = folder.place().urlOf(objects.remove().name());
        groups = input.groupRows().length;
        group = 0;
        rowsRead = 0;
      }
    }
    return true;
  }

  private Batch whole(DecodedRows decoded) {
    if (!decoded.misfits().isEmpty()) {
      int row = decoded.misfits().firstKey();
      DecodedRows.Misfit misfit = decoded.misfits().firstEntry().getValue().getFirst();
      throw new SqlException(
          misfit.state(), "%s (%s, row %d)".formatted(misfit.reason(), url, rowsRead + row + 1));
    }
    int size = decoded.size();
    rowsRead += size;
    rowsOfGroup += size;
    Vector[] vectors = new Vector[columns.size()];
    for (int column = 0; column < vectors.length; column++) {
      int place = given.indexOf(column);
      if (place >= 0) {
        vectors[column] = requireNonNull(decoded.columns()[place]);
      } else {
        vectors[column] = Vector.of(columns.get(column).type());
        vectors[column].select(defaults.get(column), new int[size], size);
      }
    }
    return new Batch(vectors, size);
  }

  @Override
  public void close() {
    seat.close();
  }
}
