package io.tidemark.gateway.execution;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.write.Reservation;
import io.tidemark.router.Cluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Keeps one statement's {@link Reservation} alive, and gives it back. Safe from any thread. */
final class ReservedTable implements AutoCloseable {
  private final Cluster cluster;
  private final Reservation.Holder holder;
  private volatile boolean over;

  ReservedTable(Cluster cluster, Relation.Table table) {
    this.cluster = cluster;
    holder = new Reservation.Holder(table, ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
  }

  Reservation.Holder holder() {
    return holder;
  }

  /** Call this once the shard has granted the reservation. */
  void keepAlive() {
    CompletableFuture.delayedExecutor(Reservation.RENEW.toNanos(), TimeUnit.NANOSECONDS)
        .execute(() -> {
          if (!over) {
            send(holder.renewal());
            keepAlive();
          }
        });
  }

  /** Notes that the holder's commit has ended the reservation. */
  void used() {
    over = true;
  }

  @Override
  public void close() {
    if (!over) {
      over = true;
      send(holder.release());
    }
  }

  /** If this fails, the reservation lapses. */
  private void send(byte[] request) {
    var _ = cluster.write(request, new CompletableFuture<>(), Duration.ZERO);
  }
}
