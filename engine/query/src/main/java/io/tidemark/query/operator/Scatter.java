package io.tidemark.query.operator;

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
    int[] assigned = new int[chunk.stream().mapToInt(Spool.Page::rows).sum()];
    PageCodec codec = new PageCodec(whole.shape());
    RowBuffer rows = new RowBuffer(whole.shape());
    rows.reserve(assigned.length);
    BytesVector scratch = new BytesVector();
    for (Spool.Page page : chunk) {
      Batch batch = codec.decode(page.handle().read());
      page.handle().free();
      partitioning.assign(batch, scratch, assigned, rows.size());
      rows.addAll(batch);
    }
    int[][] members = membersOf(assigned);
    Map<Integer, Spool.Page> pages = new HashMap<>();
    RowBuffer some = new RowBuffer(whole.shape());
    for (int part = 0; part < members.length; part++) {
      if (members[part].length > 0) {
        some.clear();
        some.gather(rows.batch(), members[part], members[part].length);
        pages.put(part, whole.store(some.batch(), codec));
      }
    }
    return pages;
  }

  /** Returns the rows of each part, in their order. */
  private int[][] membersOf(int[] assigned) {
    int[] counts = new int[partitioning.partCount()];
    for (int part : assigned) {
      counts[part]++;
    }
    int[][] members = new int[counts.length][];
    Arrays.setAll(members, part -> new int[counts[part]]);
    for (int row = assigned.length - 1; row >= 0; row--) {
      members[assigned[row]][--counts[assigned[row]]] = row;
    }
    return members;
  }
}
