package io.tidemark.checker.model;

import io.tidemark.checker.history.Entry.Ingest;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** The committed events of a run. */
public final class KafkaLog {
  /** For each log, its runs of events by the offset that follows them. */
  private final List<NavigableMap<Long, Ingest>> logs = new ArrayList<>();

  public KafkaLog(History history) {
    for (int log = 0; log < Schema.LOGS; log++) {
      logs.add(new TreeMap<>());
    }
    history
        .all(Ingest.class)
        .forEach(run -> logs.get(run.log()).put(run.firstOffset() + run.count(), run));
  }

  /** Returns each log's next offset, from an answer to {@link Query#OFFSETS}. */
  public static long[] offsets(Read read) {
    long[] offsets = new long[Schema.LOGS];
    for (long[] row : read.rows()) {
      offsets[(int) row[0]] = row[1];
    }
    return offsets;
  }

  /** Returns the oldest events that these offsets leave out. */
  public Optional<Ingest> oldestMissing(Read read) {
    long[] offsets = offsets(read);
    return IntStream.range(0, Schema.LOGS)
        .mapToObj(log -> logs.get(log).higherEntry(offsets[log]))
        .filter(Objects::nonNull)
        .map(Map.Entry::getValue)
        .min(Comparator.comparingLong(Ingest::time));
  }

  /** Returns how long an event that the answer lacks had been in Kafka when the read began. */
  public long lag(Read read) {
    return oldestMissing(read).map(run -> Math.max(0, read.call().start() - run.time())).orElse(0L);
  }

  /**
   * Returns by how much the newest event that an answer has of the plain or the transactional topic
   * came after the oldest that it lacks of the other.
   */
  public long skew(Read read) {
    long[] offsets = offsets(read);
    return Math.max(lead(offsets, 0, Schema.PARTITIONS), lead(offsets, Schema.PARTITIONS, 0));
  }

  private long lead(long[] offsets, int firstLog, int othersFirstLog) {
    long newest = 0;
    long oldest = Long.MAX_VALUE;
    for (int partition = 0; partition < Schema.PARTITIONS; partition++) {
      int own = firstLog + partition;
      int other = othersFirstLog + partition;
      Map.Entry<Long, Ingest> had = logs.get(own).floorEntry(offsets[own]);
      Map.Entry<Long, Ingest> lacked = logs.get(other).higherEntry(offsets[other]);
      newest = had == null ? newest : Math.max(newest, had.getValue().time());
      oldest = lacked == null ? oldest : Math.min(oldest, lacked.getValue().time());
    }
    return newest - oldest;
  }

  void forEachSerial(int log, long from, long to, LongConsumer action) {
    for (Ingest run : logs.get(log).tailMap(from, false).values()) {
      if (run.firstOffset() >= to) {
        return;
      }
      long end = Math.min(to, run.firstOffset() + run.count());
      for (long offset = Math.max(from, run.firstOffset()); offset < end; offset++) {
        action.accept(run.firstSerial() + (offset - run.firstOffset()) * Schema.LOGS);
      }
    }
  }
}
