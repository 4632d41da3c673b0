package io.tidemark.worker.replicas;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.NoRoom;
import io.tidemark.storage.Shard;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.UnsoundImport;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.context.ReplicaContext;
import io.tidemark.worker.replicas.ReplicaMessage.Begin;
import io.tidemark.worker.replicas.ReplicaMessage.Chunk;
import io.tidemark.worker.replicas.ReplicaMessage.More;
import io.tidemark.worker.replicas.ReplicaMessage.Refused;
import io.tidemark.worker.replicas.ReplicaMessage.StillWanted;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and receives replicas of shards. It has a loop of its own, because it waits for the disk.
 */
public final class Transfers {
  private static final Logger LOG = LoggerFactory.getLogger(Transfers.class);

  /** Any worker that hears a request for more of this refuses it, and so shows that it is there. */
  private static final long NO_TRANSFER = 0;

  private final ReplicaContext context;
  private final Loop loop;
  private final RandomGenerator random;
  private final SortedMap<Long, Sending> sending = new TreeMap<>();

  /** The control loop reads it too. */
  private final SortedMap<Long, Receiving> receiving = new ConcurrentSkipListMap<>();

  /** How long new transfers wait for a chunk. */
  private long patienceNanos = ReplicaLimits.TRANSFER_PATIENCE_NANOS;

  /** The transfers whose chunk did not come in time, with how long each was waited for. */
  private final SequencedMap<Long, Long> givenUp = new LinkedHashMap<>();

  /** The senders that have left a transfer unanswered, and sent nothing since. */
  private final Set<NodeId> silent = new ConcurrentSkipListSet<>();

  /** It belongs to the control loop. */
  private long remindedNanos;

  private final AtomicBoolean isExpiring = new AtomicBoolean();

  private static final class Sending {
    final Shard.Export export;
    long usedNanos;

    Sending(Shard.Export export) {
      this.export = export;
    }
  }

  private static final class Receiving {
    final NodeId sender;

    final Shard shard;
    final long patienceNanos;
    final Consumer<Stamp> whenDone;
    Shard.@Nullable Import intake;
    boolean isRefused;
    long usedNanos;

    Receiving(NodeId sender, Shard shard, long patienceNanos, Consumer<Stamp> whenDone) {
      this.sender = sender;

      this.patienceNanos = patienceNanos;
      this.shard = shard;
      this.whenDone = whenDone;
    }
  }

  /** Sets up transfers that run on the loop, which alone may use the random numbers. */
  public Transfers(ReplicaContext context, Loop loop, RandomGenerator random) {
    this.context = context;
    this.loop = loop;
    this.random = random;
    remindedNanos = context.clock().nanos();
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
              Receiving incoming =
                  new Receiving(from, context.shard(shard), patienceNanos, whenDone);
              incoming.usedNanos = context.clock().nanos();
              receiving.put(transfer, incoming);
              send(from, new Begin(transfer, shard, incoming.shard.head(), committed));
            });
  }

  /** Returns the workers that this one has tried to reach in vain. Safe from any thread. */
  public List<NodeId> silentPeers() {
    return List.copyOf(silent);
  }

  /** Takes a message, from any thread. */
  public void receive(NodeId from, ReplicaMessage message) {
    silent.remove(from);
    context
        .scope()
        .run(
            loop,
            () -> {
              switch (message) {
                case Begin begin -> begin(from, begin);
                case More(long transfer) -> sendChunk(from, transfer);
                case StillWanted(long transfer) -> keepSending(transfer);
                case Chunk chunk -> accept(from, chunk);
                case Refused(long transfer) -> endReceiving(transfer);
              }
            });
  }

  /**
   * Gives up transfers whose other side is silent, and keeps this side from seeming so. It runs on
   * the control loop, so that the time which this node's own disk takes counts against nobody.
   */
  void expire() {
    long now = context.clock().nanos();
    if (now - remindedNanos >= ReplicaLimits.STILL_WANTED_NANOS) {
      remindedNanos = now;
      receiving.forEach((transfer, incoming) -> send(incoming.sender, new StillWanted(transfer)));
      silent.forEach(peer -> send(peer, new More(NO_TRANSFER)));
    }
    if (isExpiring.compareAndSet(false, true)) {
      context.scope().run(loop, () -> endSilentAt(now));
    }
  }

  /** Ends all transfers. Must run on the loop. */
  public void close() {
    List.copyOf(sending.keySet()).forEach(this::endSending);
    List.copyOf(receiving.keySet()).forEach(this::endReceiving);
  }

  private void endSilentAt(long nanos) {
    isExpiring.set(false);
    new TreeMap<>(sending)
        .forEach((transfer, outgoing) -> {
          if (nanos - outgoing.usedNanos > ReplicaLimits.TRANSFER_PATIENCE_NANOS) {
            endSending(transfer);
          }
        });
    new TreeMap<>(receiving)
        .forEach((transfer, incoming) -> {
          if (nanos - incoming.usedNanos > incoming.patienceNanos) {
            endReceiving(transfer);
            if (!incoming.isRefused) {
              givenUp.put(transfer, incoming.patienceNanos);
              silent.add(incoming.sender);
            }
          }
        });
    while (givenUp.size() > ReplicaLimits.GIVEN_UP_REMEMBERED) {
      givenUp.pollFirstEntry();
    }
  }

  private void keepSending(long transfer) {
    Sending outgoing = sending.get(transfer);
    if (outgoing != null) {
      outgoing.usedNanos = context.clock().nanos();
    }
  }

  /** A chunk that comes late shows a slow sender or link. One that is lost never comes. */
  private void learnFromLateChunk(long transfer) {
    Long waitedNanos = givenUp.remove(transfer);
    if (waitedNanos != null) {
      patienceNanos =
          Math.clamp(2 * waitedNanos, patienceNanos, ReplicaLimits.LONGEST_TRANSFER_PATIENCE_NANOS);
    }
  }

  private void begin(NodeId to, Begin begin) {
    Shard shard = context.store().shard(begin.shard());
    // After a slow loop or link, the epoch that is asked for may have been collected already.
    if (shard != null
        && (shard.snapshot(begin.committed()) != null
            || shard.horizon().epoch() > begin.committed().epoch())) {
      try {
        sending.put(
            begin.transfer(), new Sending(shard.exportQuickest(begin.head(), begin.committed())));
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
    learnFromLateChunk(chunk.transfer());
    if (incoming == null || incoming.isRefused) {
      return;
    }
    if (incoming.intake == null) {
      incoming.intake = incoming.shard.beginImport();
    }
    if (chunk.bytes() == null) {
      incoming.intake.finish();
      endReceiving(chunk.transfer());
      if (receiving.isEmpty()) {
        patienceNanos = Math.max(ReplicaLimits.TRANSFER_PATIENCE_NANOS, patienceNanos / 2);
      }
    } else {
      // Asked for first, so that the sender reads while this node writes.
      send(from, new More(chunk.transfer()));
      try {
        incoming.intake.accept(chunk.bytes());
        incoming.usedNanos = context.clock().nanos();
      } catch (NoRoom | UnsoundImport e) {
        LOG.warn("A transfer from {} is put off: {}", from, e.getMessage());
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
