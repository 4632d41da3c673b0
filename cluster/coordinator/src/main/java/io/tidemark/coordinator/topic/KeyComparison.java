package io.tidemark.coordinator.topic;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.coordinator.sources.History;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.ToCoordinator.KeyPage;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of an upsert source whose keys their partitions no longer have. It blocks a thread
 * of its own, while the leader's loop keeps it informed.
 */
final class KeyComparison {
  private static final int NAMED_KEYS = 5;
  private static final long PAUSE_MILLIS = 20;

  record Means(Clock clock, Network network, RandomGenerator random, Connectors connectors) {}

  /** What the leader knows at present. */
  record Latest(
      Stamp stamp, Placement placement, SourceProgress progress, SourceMonitor.Found found) {}

  /** The keys that one partition has lost. */
  static final class Vanished {
    final List<String> examples = new ArrayList<>();
    long count;

    /** The sum of their prints, with the versions: a key that has come back is another row. */
    long prints;
  }

  final Relation.Source source;

  private final Means means;
  private final boolean partitionsWait;
  private final long mostKeys;
  private final Queue<KeyPage> pages = new ConcurrentLinkedQueue<>();
  private final Semaphore news = new Semaphore(0);
  private volatile Latest latest;
  private volatile boolean cancelled;

  /**
   * Prepares a comparison.
   *
   * @param partitionsWait whether the source reads none of the partitions meanwhile
   * @param mostKeys about how many it holds at once. A partition with more is read several times.
   */
  KeyComparison(
      Means means, Relation.Source source, boolean partitionsWait, long mostKeys, Latest latest) {
    this.means = means;
    this.source = source;
    this.partitionsWait = partitionsWait;
    this.mostKeys = mostKeys;
    this.latest = latest;
  }

  Latest latest() {
    return latest;
  }

  void inform(Latest now) {
    latest = now;
  }

  void receive(KeyPage page) {
    pages.add(page);
    news.release();
  }

  void cancel() {
    cancelled = true;
  }

  /**
   * Returns what has vanished, by partition. It throws a {@link CancellationException} with the
   * reason if it cannot finish.
   */
  SortedMap<Integer, Vanished> compare(List<Integer> partitions) {
    SortedMap<Integer, Vanished> vanished = new TreeMap<>();
    int atOnce = partitions.size();
    for (int done = 0; done < partitions.size(); ) {
      int end = Math.min(partitions.size(), done + atOnce);
      if (tryTogether(List.copyOf(partitions.subList(done, end)), vanished)) {
        done = end;
      } else {
        atOnce = (end - done) / 2;
      }
    }
    return vanished;
  }

  /** Returns false if there are several partitions, and they have too many keys. */
  private boolean tryTogether(List<Integer> partitions, SortedMap<Integer, Vanished> vanished) {
    StoredKeys stored = new StoredKeys(means, this, partitions, false);
    while (stored.hasNext()) {
      UnseenKeys unseen = new UnseenKeys(source, nextPrints(stored));
      if (stored.hasNext() && partitions.size() > 1) {
        return false;
      }
      read(partitions, unseen);
      if (!unseen.isEmpty()) {
        awaitSource(partitions);
        name(partitions, unseen, vanished);
      }
    }
    return true;
  }

  private long[] nextPrints(StoredKeys stored) {
    LongStream.Builder prints = LongStream.builder();
    for (long count = 0; count < mostKeys && stored.hasNext(); ) {
      long[] page = stored.next().prints();
      LongStream.of(page).forEach(prints);
      count += page.length;
    }
    return prints.build().toArray();
  }

  /**
   * Compaction may take a record before the reader comes, but leaves a later one. So each partition
   * is read up to where it ends by then, unless all keys turn up sooner.
   */
  private void read(List<Integer> partitions, UnseenKeys unseen) {
    try (SourceReader reader = means.connectors.reader(withoutWaits(), new BitSet())) {
      var _ = reader.onArrival(news::release);
      for (int partition : partitions) {
        Latest now = latest;
        reader.seek(
            now.progress.identity(),
            partition,
            History.of(now.found).readableFrom(now.progress.origins())[partition]);
        while (!unseen.isEmpty() && !isAtEnd(reader)) {
          if (reader.poll(4096, unseen) == 0) {
            pause();
          }
        }
        reader.unassign(partition);
      }
    }
  }

  /**
   * The source may have passed a record that cannot be read, or whose schema the registry lacks,
   * and would stop or wait at it now.
   */
  private Relation.Source withoutWaits() {
    Map<String, String> options = new TreeMap<>(source.options());
    options.put("on_error", "reject");
    if (options.containsKey("registry") && !"json".equalsIgnoreCase(options.get("format"))) {
      options.put("unknown_schema", "reject");
    }
    return source.with(options, false);
  }

  private boolean isAtEnd(SourceReader reader) {
    requireWell(reader);
    return reader.eventsLeft() == 0;
  }

  private void requireWell(SourceReader reader) {
    String trouble = reader.failure().or(reader::obstacle).orElse(null);
    if (trouble != null || cancelled) {
      throw new CancellationException(trouble);
    }
  }

  /**
   * Waits for news of the log's start, since retention may have taken the keys. A source that reads
   * on must also have committed the deletes that it had fetched before they expired.
   */
  private void awaitSource(List<Integer> partitions) {
    long readMillis = means.clock().wallMillis();
    while (latest.found.askedMillis() <= readMillis) {
      pause();
      readMillis = Math.min(readMillis, means.clock().wallMillis());
    }
    long[] ends = latest.found.ends();
    while (!partitionsWait
        && partitions.stream().anyMatch(p -> latest.progress.offsets()[p] < ends[p])) {
      pause();
    }
  }

  /** Notes the rows that were not seen, and have not changed since. */
  private void name(
      List<Integer> partitions, UnseenKeys unseen, SortedMap<Integer, Vanished> vanished) {
    StoredKeys stored = new StoredKeys(means, this, partitions, true);
    while (stored.hasNext()) {
      KeyPage page = stored.next();
      for (int row = 0; row < page.prints().length; row++) {
        if (unseen.has(page.prints()[row])) {
          KeyPage.NamedKey name = page.names().get(row);
          Vanished lost = vanished.computeIfAbsent(name.partition(), _ -> new Vanished());
          lost.prints += page.prints()[row];
          if (lost.count++ < NAMED_KEYS) {
            lost.examples.add(name.key());
          }
        }
      }
    }
  }

  /** Returns a page that has come, or null after a short wait. */
  @Nullable KeyPage awaitPage() {
    if (pages.isEmpty()) {
      pause();
    }
    return pages.poll();
  }

  private void pause() {
    try {
      var _ = news.tryAcquire(PAUSE_MILLIS, TimeUnit.MILLISECONDS);
      news.drainPermits();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      cancelled = true;
    }
    if (cancelled) {
      throw new CancellationException();
    }
  }
}
