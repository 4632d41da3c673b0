package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves a spool's rows into one spool for each part, in their order, on several threads. */
final class Scatter implements AutoCloseable {
  /** Each job makes a page for each part, and those should not be tiny. */
  private static final long CHUNK_BYTES_PER_PART = 32 << 10;

  private static final int LEAST_PARTS_PER_CHUNK = 64;

  private final OperatorContext execution;
  private final Spool whole;
  private final Partitioning partitioning;
  private final long chunkBytes;
  private final List<Spool> parts;
  private final Deque<Running> running = new ArrayDeque<>();
  private int nextPage;

  private record Running(PartJob job, CompletableFuture<Map<Integer, Spool.Page>> pages) {}

  Scatter(OperatorContext execution, Spool whole, Partitioning partitioning) {
    this.execution = execution;
    this.whole = whole;
    this.partitioning = partitioning;
    chunkBytes =
        Math.min(
            execution.workspace().partBytes(),
            CHUNK_BYTES_PER_PART * Math.max(LEAST_PARTS_PER_CHUNK, partitioning.partCount()));
    parts =
        Stream.generate(() -> new Spool(execution.pageStore(), whole.shape()))
            .limit(partitioning.partCount())
            .toList();
  }

  /** Returns what to wait for, or null once all rows are in their parts. */
  @Nullable Step advance() {
    for (startJobs(); !running.isEmpty(); startJobs()) {
      Running first = running.getFirst();
      if (!first.pages.isDone()) {
        return new Step.Wait(first.pages);
      }
      running.removeFirst().job.close();
      Futures.resultOf(first.pages).forEach((part, page) -> parts.get(part).append(page));
    }
    return null;
  }

  Spool part(int number) {
    return parts.get(number);
  }

  @Override
  public void close() {
    running.forEach(each -> each.job.close());
    running.clear();
  }

  private void startJobs() {
    List<Spool.Page> pages = whole.pages();
    while (nextPage < pages.size() && PartJob.mayStart(execution, running.size(), chunkBytes / 2)) {
      int first = nextPage;
      for (long bytes = 0; nextPage < pages.size() && bytes < chunkBytes; nextPage++) {
        bytes += pages.get(nextPage).bytes();
      }
      List<Spool.Page> chunk = List.copyOf(pages.subList(first, nextPage));
      PartJob job = new PartJob(execution);
      running.add(new Running(job, job.start(() -> Optional.of(scatter(chunk, job.execution())))));
    }
  }

  private Map<Integer, Spool.Page> scatter(List<Spool.Page> chunk, OperatorContext job) {
    job.newReservation().set(chunk.stream().mapToLong(Spool.Page::bytes).sum());
    int partCount = partitioning.partCount();
    // A buffer that has to grow is copied.
    int likelyRows = 2 * chunk.stream().mapToInt(Spool.Page::rows).sum() / partCount;
    PageCodec codec = new PageCodec(whole.shape());
    @Nullable RowBuffer[] buffers = new RowBuffer[partCount];
    Members members = new Members(partitioning);
    for (Spool.Page page : chunk) {
      Batch rows = codec.decode(page.handle().read());
      page.handle().free();
      members.find(rows);
      for (int part = 0; part < partCount; part++) {
        if (members.counts[part] > 0) {
          RowBuffer buffer = buffers[part];
          if (buffer == null) {
            buffer = new RowBuffer(whole.shape());
            buffer.reserve(likelyRows);
            buffers[part] = buffer;
          }
          buffer.gather(rows, members.rows[part], members.counts[part]);
        }
      }
    }
    Map<Integer, Spool.Page> pages = new HashMap<>();
    for (int part = 0; part < partCount; part++) {
      RowBuffer buffer = buffers[part];
      if (buffer != null) {
        pages.put(part, whole.store(buffer.batch(), codec));
      }
    }
    return pages;
  }

  /**
   * The rows of one page that each part gets. A page fits the CPU's cache, which a chunk does not.
   */
  private static final class Members {
    final int[][] rows;
    final int[] counts;
    private final Partitioning partitioning;
    private final BytesVector scratch = new BytesVector();
    private int[] parts = {};

    Members(Partitioning partitioning) {
      this.partitioning = partitioning;
      rows = new int[partitioning.partCount()][0];
      counts = new int[rows.length];
    }

    void find(Batch page) {
      parts = Scratch.atLeast(parts, page.size());
      partitioning.assign(page, scratch, parts);
      Arrays.fill(counts, 0);
      for (int row = 0; row < page.size(); row++) {
        int part = parts[row];
        if (counts[part] == rows[part].length) {
          rows[part] = Scratch.atLeast(rows[part], counts[part] + 1);
        }
        rows[part][counts[part]++] = row;
      }
    }
  }
}
