package io.tidemark.bench.backlog;

import org.jspecify.annotations.Nullable;

/** A Kafka topic's whole content, which can be generated any number of times. */
public interface Topic {
  /** Takes a partition's records in order. A null value is a tombstone. */
  interface Sink {
    void accept(long millis, byte @Nullable [] key, byte @Nullable [] value);
  }

  /** Returns the name of both the topic and the source that reads it. */
  String name();

  int partitions();

  /** May be called for different partitions at once. */
  void generate(int partition, Sink sink);
}
