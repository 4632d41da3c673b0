package io.tidemark.worker;

import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.query.ShardRequests;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.CpuBudget;
import io.tidemark.runtime.CpuShare;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.NotInMemory;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.StorageFailure;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Stamp;
import io.tidemark.worker.status.Utilisation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers reads at exactly the epoch that they name, or says that it cannot. Safe from any thread.
 */
public final class ReadServer {
  private static final double POINT_READS_SHARE = 0.2;

  /**
   * A point read that took longer has lost its CPU meanwhile. Asking for CPU time costs too much.
   */
  private static final long MAX_READ_NANOS = 500_000;

  private static final Logger LOG = LoggerFactory.getLogger(ReadServer.class);

  /** These threads mostly wait, and a disk serves several reads at once. */
  private static final int DISK_READERS = 8;

  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final Network network;
  private final Clock clock;
  private final ShardRequests requests;
  private final Replicas replicas;
  private final Utilisation utilisation;
  private final CpuShare pointReads;
  private final ReadQueue scans;
  private final ReadQueue coldReads;

  /** Pages share it, and one that has found no memory beside the others takes it alone. */
  private final ReadWriteLock pages = new ReentrantReadWriteLock();

  /**
   * The replicas that are read.
   *
   * @param isCollected tells whether an epoch that a replica lacks is gone for good
   */
  public record Replicas(
      BiFunction<Integer, Stamp, @Nullable ShardReader> snapshots,
      LongPredicate isCollected,
      Consumer<StorageFailure> onFailure) {}

  public ReadServer(
      Platform platform,
      ShardRequests requests,
      Replicas replicas,
      Utilisation utilisation,
      int cpus) {
    this.utilisation = utilisation;
    this.network = platform.network();
    this.clock = platform.clock();
    this.requests = requests;
    this.replicas = replicas;
    pointReads = new CpuShare(cpus * POINT_READS_SHARE, clock.nanos());
    scans = queue(cpus, i -> platform.newBulkLoop("scan-" + i), utilisation::busyLanes);
    coldReads = queue(DISK_READERS, i -> platform.newLoop("cold-read-" + i), () -> 0);
  }

  /**
   * Runs a point read in place if its rows are in memory. A scan goes to threads that yield to
   * everything else.
   */
  public void receive(NodeId gateway, ShardRequest.Read read) {
    if (read.bulk()) {
      enqueue(scans, gateway, read);
      return;
    }
    long startNanos = clock.nanos();
    try {
      respond(gateway, answer(read, ShardReader::inMemory, isOverdrawn(startNanos)));
    } catch (NotInMemory e) {
      enqueue(coldReads, gateway, read);
    }
    spend(startNanos, clock.nanos());
  }

  /** Answers the reads of a batch that succeed from memory. */
  void receive(NodeId gateway, ShardRequest.Reads reads) {
    List<byte[]> answers = new ArrayList<>();
    long nanos = clock.nanos();
    for (int i = 0, bytes = 0; i < reads.shards().size() && bytes < MAX_BATCH_BYTES; i++) {
      answers.add(answerAtOnce(reads.stamp(), reads.shards().get(i), reads.requests().get(i)));
      bytes += answers.getLast().length;
      long startNanos = nanos;
      nanos = clock.nanos();
      spend(startNanos, nanos);
    }
    network.send(
        gateway,
        Channel.ANSWERS,
        new ShardResponse.Answers(
            reads.id(), answers, isOverdrawn(nanos), utilisation.lanesPercent()));
    spend(nanos, clock.nanos());
  }

  /** Gives the leader a page of keys. It asks again, or elsewhere, if none comes. */
  void receive(NodeId leader, ToWorker.ListKeys order) {
    Runnable job =
        () -> {
          try {
            ShardReader reader = replicas.snapshots.apply(order.shard(), order.stamp());
            ToCoordinator page = reader == null ? null : KeyPages.of(order, reader);
            if (page != null) {
              network.send(leader, Channel.COORDINATOR, page);
            }
          } catch (EpochGone e) {
            LOG.debug("A list of the keys in shard {} came too late", order.shard());
          } catch (StorageFailure e) {
            replicas.onFailure.accept(e);
          } catch (RuntimeException e) {
            LOG.error("The keys in shard {} could not be listed", order.shard(), e);
          }
        };
    var _ = scans.offer(job, false);
  }

  private void spend(long startNanos, long endNanos) {
    pointReads.spend(Math.min(endNanos - startNanos, MAX_READ_NANOS), endNanos);
  }

  private boolean isOverdrawn(long nowNanos) {
    return pointReads.owedNanos(nowNanos) > 0;
  }

  private byte[] answerAtOnce(Stamp stamp, int shard, byte[] request) {
    try {
      return run(stamp, shard, request, ShardReader::inMemory) instanceof Outcome.Done(var answer)
          ? answer
          : new byte[0];
    } catch (NotInMemory e) {
      return new byte[0];
    }
  }

  private ReadQueue queue(int threads, IntFunction<Loop> loops, IntSupplier busyLanes) {
    return new ReadQueue(clock, IntStream.range(0, threads).mapToObj(loops).toList(), busyLanes);
  }

  private void enqueue(ReadQueue queue, NodeId gateway, ShardRequest.Read read) {
    Runnable job =
        () ->
            respond(
                gateway, read.bulk() ? page(read) : answer(read, UnaryOperator.identity(), false));
    if (queue.offer(job, read.large())) {
      return;
    }
    // A scan may have come a long way, so it tries another replica, or this one later.
    Outcome refusal =
        new Outcome.Failed(
            SqlState.INSUFFICIENT_RESOURCES, "too many reads wait for a disk; try again later");
    respond(
        gateway,
        read.bulk()
            ? new ShardResponse.Miss(read.id(), false)
            : new ShardResponse.Answer(read.id(), refusal, true));
  }

  /** A statement's own pages may fill the memory, and would do so again if the client retried. */
  private ShardResponse page(ShardRequest.Read read) {
    ShardResponse response = pageUnder(pages.readLock(), read);
    return response instanceof ShardResponse.Answer(_, Outcome.Failed(SqlState state, _, _), _)
            && state == SqlState.INSUFFICIENT_RESOURCES
        ? pageUnder(pages.writeLock(), read)
        : response;
  }

  private ShardResponse pageUnder(Lock lock, ShardRequest.Read read) {
    lock.lock();
    try {
      return answer(read, UnaryOperator.identity(), false);
    } finally {
      lock.unlock();
    }
  }

  private void respond(NodeId gateway, ShardResponse response) {
    network.send(gateway, Channel.RESPONSE, response);
  }

  private ShardResponse answer(
      ShardRequest.Read read, UnaryOperator<ShardReader> manner, boolean strained) {
    Outcome outcome = run(read.stamp(), read.shard(), read.request(), manner);
    return outcome == null
        ? new ShardResponse.Miss(read.id(), replicas.isCollected.test(read.stamp().epoch()))
        : new ShardResponse.Answer(read.id(), outcome, strained);
  }

  /** Returns null if this replica cannot answer. */
  private @Nullable Outcome run(
      Stamp stamp, int shard, byte[] request, UnaryOperator<ShardReader> manner) {
    try {
      ShardReader reader = replicas.snapshots.apply(shard, stamp);
      if (reader != null) {
        IntFunction<@Nullable ShardReader> others =
            other -> {
              ShardReader replica = replicas.snapshots.apply(other, stamp);
              return replica == null ? null : manner.apply(replica);
            };
        return new Outcome.Done(
            requests.read(
                request, manner.apply(reader), others, time -> new CpuBudget(clock, time)));
      }
    } catch (SqlException e) {
      return Outcome.Failed.ofRead(e);
    } catch (EpochGone e) {
      LOG.debug("A read of shard {} at {} came too late", shard, stamp);
    } catch (StorageFailure e) {
      replicas.onFailure.accept(e);
    } catch (NotInMemory e) {
      throw e;
    } catch (RuntimeException e) {
      // A read changes nothing, so a bug in one need not stop the node.
      LOG.error("A read of shard {} failed", shard, e);
      return new Outcome.Failed(SqlState.INTERNAL_ERROR, e.toString());
    }
    return null;
  }
}
