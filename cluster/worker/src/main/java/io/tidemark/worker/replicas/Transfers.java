package io.tidemark.worker.replicas;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.NoRoom;
import io.tidemark.storage.Shard;
import io.tidemark.storage.StorageFailure;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.context.WorkerContext;
import io.tidemark.worker.replicas.ReplicaMessage.Begin;
import io.tidemark.worker.replicas.ReplicaMessage.Chunk;
import io.tidemark.worker.replicas.ReplicaMessage.More;
import io.tidemark.worker.replicas.ReplicaMessage.Refused;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and receives replicas of shards. It has a loop of its own, because it waits for the disk.
 */
public final class Transfers {
  private static final Logger LOG = LoggerFactory.getLogger(Transfers.class);

  private final WorkerContext context;
  private final Loop loop;
  private final RandomGenerator random;
  private final SortedMap<Long, Sending> sending = new TreeMap<>();
  private final SortedMap<Long, Receiving> receiving = new TreeMap<>();

  private static final class Sending {
    final Shard.Export export;
    long usedNanos;

    Sending(Shard.Export export) {
      this.export = export;
    }
  }

  private static final class Receiving {
    final Shard shard;
    final Consumer<Stamp> whenDone;
    Shard.@Nullable Import intake;
    boolean isRefused;
    long usedNanos;

    Receiving(Shard shard, Consumer<Stamp> whenDone) {
      this.shard = shard;
      this.whenDone = whenDone;
    }
  }

  /** Sets up transfers that run on the loop, which alone may use the random numbers. */
  public Transfers(WorkerContext context, Loop loop, RandomGenerator random) {
    this.context = context;
    this.loop = loop;
    this.random = random;
  }

  /**
   * Brings a replica up to date from another, and reports its head afterwards even if that failed.
   */
  void fetch(int shard, NodeId from, Stamp committed, Consumer<Stamp> whenDone) {
    context
        .scope()
        .run(
            loop,
            () -> {
              long transfer = random.nextLong();
              Receiving incoming = new Receiving(context.shard(shard), whenDone);
              incoming.usedNanos = context.clock().nanos();
              receiving.put(transfer, incoming);
              send(from, new Begin(transfer, shard, incoming.shard.head(), committed));
            });
  }

  /** Takes a message, from any thread. */
  public void receive(NodeId from, ReplicaMessage message) {
    context
        .scope()
        .run(
            loop,
            () -> {
              switch (message) {
                case Begin begin -> begin(from, begin);
                case More(long transfer) -> sendChunk(from, transfer);
                case Chunk chunk -> accept(from, chunk);
                case Refused(long transfer) -> endReceiving(transfer);
              }
            });
  }

  /** Gives up transfers whose other side is silent. */
  void expire() {
    context
        .scope()
        .run(
            loop,
            () -> {
              long now = context.clock().nanos();
              endWhere(usedNanos -> now - usedNanos > ReplicaLimits.TRANSFER_PATIENCE_NANOS);
            });
  }

  /** Ends all transfers. Must run on the loop. */
  public void close() {
    endWhere(_ -> true);
  }

  private void endWhere(Predicate<Long> byLastUse) {
    new TreeMap<>(sending)
        .forEach((transfer, outgoing) -> {
          if (byLastUse.test(outgoing.usedNanos)) {
            endSending(transfer);
          }
        });
    new TreeMap<>(receiving)
        .forEach((transfer, incoming) -> {
          if (byLastUse.test(incoming.usedNanos)) {
            endReceiving(transfer);
          }
        });
  }

  private void begin(NodeId to, Begin begin) {
    Shard shard = context.store().shard(begin.shard());
    if (shard != null && shard.snapshot(begin.committed()) != null) {
      try {
        sending.put(begin.transfer(), new Sending(shard.export(begin.head(), begin.committed())));
      } catch (EpochGone e) {
        send(to, new Refused(begin.transfer()));
        return;
      }
    }
    sendChunk(to, begin.transfer());
  }

  private void sendChunk(NodeId to, long transfer) {
    Sending outgoing = sending.get(transfer);
    if (outgoing == null) {
      send(to, new Refused(transfer));
      return;
    }
    try {
      byte[] bytes = outgoing.export.next();
      outgoing.usedNanos = context.clock().nanos();
      send(to, new Chunk(transfer, bytes));
      if (bytes == null) {
        endSending(transfer);
      }
    } catch (EpochGone | StorageFailure e) {
      // Damaged files are no reason to close the store: what it has in memory may be the only sound
      // copy, from which it writes them again. A disk that fails writes shows at the next sync.
      LOG.warn("A transfer to {} is given up: {}", to, e.getMessage());
      endSending(transfer);
      send(to, new Refused(transfer));
    }
  }

  private void accept(NodeId from, Chunk chunk) {
    Receiving incoming = receiving.get(chunk.transfer());
    if (incoming == null || incoming.isRefused) {
      return;
    }
    if (incoming.intake == null) {
      incoming.intake = incoming.shard.beginImport();
    }
    if (chunk.bytes() == null) {
      incoming.intake.finish();
      endReceiving(chunk.transfer());
    } else {
      // Asked for first, so that the sender reads while this node writes.
      send(from, new More(chunk.transfer()));
      try {
        incoming.intake.accept(chunk.bytes());
        incoming.usedNanos = context.clock().nanos();
      } catch (NoRoom e) {
        LOG.warn("A transfer is put off: {}", e.getMessage());
        // Left to expire, which also spaces the attempts.
        incoming.intake.close();
        incoming.intake = null;
        incoming.isRefused = true;
      }
    }
  }

  private void endSending(long transfer) {
    requireNonNull(sending.remove(transfer)).export.close();
  }

  private void endReceiving(long transfer) {
    Receiving incoming = receiving.remove(transfer);
    if (incoming != null) {
      if (incoming.intake != null) {
        incoming.intake.close();
      }
      Stamp head = incoming.shard.head();
      context.scope().onControlLoop(() -> incoming.whenDone.accept(head));
    }
  }

  private void send(NodeId to, ReplicaMessage message) {
    context.network().send(to, Channel.COPY, message);
  }
}
