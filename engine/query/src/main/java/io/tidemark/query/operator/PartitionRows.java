package io.tidemark.query.operator;

import io.tidemark.query.window.PagedRows;
import io.tidemark.query.window.WindowRows;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a {@link Windower} holds. Many lie in a spool, of which only the pages are decoded
 * that the functions have lately read.
 */
final class PartitionRows implements PagedRows {
  /** A function reads at the ends of up to three runs of its frame, and at their extremes. */
  private static final int PAGES_PER_CALL = 10;

  /** {@link WindowRows} takes two bits for each. */
  private static final int ROWS_PER_MARK_BYTE = 4;

  private final OperatorContext execution;
  private final Shape shape;
  private final int maxDecoded;
  private final OperatorContext.Reservation memory;

  /** By their numbers, with the one that was last used at the end. */
  private final SequencedMap<Integer, Page> decoded = new LinkedHashMap<>();

  private long decodedBytes;
  private RowBuffer buffer;
  private int size;
  private Spool.@Nullable Writer spool;

  /** The position of each page's first row, once all have been added. */
  private int[] starts = {};

  PartitionRows(OperatorContext execution, Shape shape, int calls) {
    this.execution = execution;
    this.shape = shape;
    maxDecoded = 1 + PAGES_PER_CALL * calls;
    memory = execution.newReservation();
    buffer = new RowBuffer(shape);
  }

  void clear() {
    if (spool != null) {
      spool.finish().free();
      spool = null;
      starts = new int[0];
      decoded.clear();
      decodedBytes = 0;
    }
    buffer.clear();
    size = 0;
  }

  /** Adds rows. None may have been read since the last {@link #clear}. */
  void add(Batch rows, int from, int to) {
    if (to - from >= Integer.MAX_VALUE - size) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a window's partition has over two billion rows");
    }
    size += to - from;
    buffer.addRange(rows, from, to);
    if (spool != null) {
      spool.add(buffer.batch());
      buffer.clear();
    } else if (execution.shouldSpool(buffer.sizeBytes(), size)) {
      spool = Spool.write(execution, shape);
      spool.add(buffer.batch());
      buffer = new RowBuffer(shape);
    }
    charge();
  }

  @Override
  public Page pageAt(int position) {
    if (spool == null) {
      return new Page(buffer.batch(), 0);
    }
    List<Spool.Page> pages = spool.written().pages();
    if (starts.length == 0) {
      starts = new int[pages.size()];
      Arrays.setAll(starts, i -> i == 0 ? 0 : starts[i - 1] + pages.get(i - 1).rows());
    }
    int found = Arrays.binarySearch(starts, position);
    int number = found >= 0 ? found : -found - 2;
    Page page = decoded.get(number);
    if (page == null) {
      if (decoded.size() == maxDecoded) {
        decodedBytes -= pages.get(decoded.pollFirstEntry().getKey()).bytes();
      }
      decodedBytes += pages.get(number).bytes();
      charge();
      byte[] encoded = pages.get(number).handle().read();
      page = new Page(new PageCodec(shape).decode(encoded), starts[number]);
    }
    decoded.putLast(number, page);
    return page;
  }

  private void charge() {
    memory.set(buffer.sizeBytes() + decodedBytes + size / ROWS_PER_MARK_BYTE);
  }
}
