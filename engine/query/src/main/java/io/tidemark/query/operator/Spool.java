package io.tidemark.query.operator;

import io.tidemark.query.Step;
import io.tidemark.query.spill.PageStore;
import io.tidemark.types.Batch;
import java.util.ArrayList;
import java.util.List;

/**
 * Rows that an operator has put aside, in their order, as pages of its run's {@link PageStore}.
 * This is the one way in which rows reach the disk. One thread fills it, and then any may read it.
 */
final class Spool {
  private static final int PAGE_ROWS = 4096;
  private static final int PAGE_BYTES = 256 << 10;

  private final PageStore store;
  private final Shape shape;
  private final List<Page> pages = new ArrayList<>();
  private long rows;
  private long bytes;

  /** Some rows, and about how much memory they take once they are decoded. */
  record Page(PageStore.Handle handle, int rows, long bytes) {}

  Spool(PageStore store, Shape shape) {
    this.store = store;
    this.shape = shape;
  }

  /** Starts an empty spool. */
  static Writer write(OperatorContext execution, Shape shape) {
    return new Spool(execution.pageStore(), shape)
    .new Writer(execution, Math.min(PAGE_BYTES, execution.workspace().partBytes() / 2));
  }

  Shape shape() {
    return shape;
  }

  List<Page> pages() {
    return pages;
  }

  long rows() {
    return rows;
  }

  /** Returns about how much memory the rows take once they are decoded. */
  long bytes() {
    return bytes;
  }

  /**
   * Stores rows of this shape as a page, for some spool to {@link #append}. Safe from any thread.
   */
  Page store(Batch batch, PageCodec codec) {
    byte[] page = codec.encode(batch);
    return new Page(
        store.put(page), batch.size(), page.length + RowBuffer.fixedBytes(shape) * batch.size());
  }

  void append(Page page) {
    pages.add(page);
    rows += page.rows;
    bytes += page.bytes;
  }

  void free() {
    pages.forEach(page -> page.handle.free());
    pages.clear();
  }

  /** Returns a source of the rows, which can be opened again and again. */
  RowSource read(OperatorContext execution) {
    PageCodec codec = new PageCodec(shape);
    return new RowSource() {
      private int next;

      @Override
      public void open() {
        next = 0;
      }

      @Override
      public Step next() {
        if (next >= pages.size()) {
          return Step.DONE;
        }
        if (execution.shouldYield()) {
          return OperatorContext.YIELD;
        }
        Page page = pages.get(next++);
        execution.spend(page.rows);
        return new Step.Rows(codec.decode(page.handle.read()));
      }
    };
  }

  /** Cuts batches of any size into pages. */
  final class Writer {
    private final OperatorContext execution;
    private final long pageBytes;
    private final RowBuffer pending = new RowBuffer(shape);
    private final PageCodec codec = new PageCodec(shape);

    private Writer(OperatorContext execution, long pageBytes) {
      this.execution = execution;
      this.pageBytes = pageBytes;
      execution.beginSpoolUse();
    }

    void add(Batch batch) {
      long batchBytes = pending.sizeBytes(batch.columns(), batch.size());
      int pageRows = Math.clamp(pageBytes * batch.size() / (batchBytes + 1), 1, PAGE_ROWS);
      for (int from = 0; from < batch.size(); ) {
        int to = Math.min(batch.size(), from + Math.max(1, pageRows - pending.size()));
        pending.addRange(batch, from, to);
        from = to;
        if (pending.size() >= pageRows || pending.sizeBytes() >= pageBytes) {
          flush();
        }
      }
      execution.spend(batch.size());
    }

    /** Returns the spool, which from now on only the workspace's threads may read. */
    Spool finish() {
      execution.endSpoolUse();
      return written();
    }

    /** Returns the spool with all rows so far, for the writer's thread to read. */
    Spool written() {
      flush();
      return Spool.this;
    }

    private void flush() {
      if (pending.size() > 0) {
        append(store(pending.batch(), codec));
        pending.clear();
      }
    }
  }
}
