package io.tidemark.connectors.registry;

import io.tidemark.connectors.topic.TopicMonitor;
import io.tidemark.plan.source.LeaderProof;
import io.tidemark.plan.source.TailDoubt;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Calls a source unreachable while its registry is, since readers then wait at any new schema. */
public final class RegistryMonitor implements TopicMonitor {
  private static final long PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private final TopicMonitor brokers;
  private final SchemaRegistry registry;
  private final Clock clock;
  private @Nullable CompletableFuture<?> probe;
  private long probedNanos;
  private volatile @Nullable String trouble;

  public RegistryMonitor(TopicMonitor brokers, SchemaRegistry registry, Clock clock) {
    this.brokers = brokers;
    this.registry = registry;
    this.clock = clock;
  }

  @Override
  public synchronized Finding latest() {
    if (probe == null || (probe.isDone() && clock.nanos() - probedNanos > PAUSE_NANOS)) {
      probedNanos = clock.nanos();
      probe =
          registry
              .probe(probe == null ? RegistryQueue.Kind.LOOK_UP : RegistryQueue.Kind.PROBE)
              .whenComplete(
                  (_, failure) -> trouble = failure == null ? null : registry.trouble(failure));
    }
    String reason = trouble;
    return reason == null ? brokers.latest() : new Unreachable(reason);
  }

  @Override
  public Finding latestOfLog() {
    return brokers.latestOfLog();
  }

  @Override
  public @Nullable Sighting sighting() {
    return brokers.sighting();
  }

  @Override
  public SortedMap<Integer, TailDoubt> doubtsAbout(Places read) {
    return brokers.doubtsAbout(read);
  }

  @Override
  public int[] marksAt(Places read) {
    return brokers.marksAt(read);
  }

  @Override
  public @Nullable SortedMap<Integer, LeaderProof> leaderProofs(
      Places read, @Nullable SortedMap<Integer, LeaderProof> before) {
    return brokers.leaderProofs(read, before);
  }

  @Override
  public void hasBegunAt(long[] offsets) {
    brokers.hasBegunAt(offsets);
  }

  @Override
  public void close() {
    brokers.close();
  }
}
