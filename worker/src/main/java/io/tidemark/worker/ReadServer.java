package io.tidemark.worker;

import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.query.ShardRequests;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.StorageFailure;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers reads at exactly the epoch that they name, or says that it cannot. Safe from any thread.
 */
final class ReadServer {
  private static final Logger LOG = LoggerFactory.getLogger(ReadServer.class);

  /** Each scan step takes some milliseconds, so this bounds the wait to about a second. */
  private static final int MAX_QUEUED_PER_LOOP = 256;

  private final Network network;
  private final ShardRequests requests;
  private final Worker worker;
  private final List<Loop> scanLoops;
  private final Queue<Runnable> scans = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queued = new AtomicInteger();
  private final AtomicInteger turns = new AtomicInteger();

  ReadServer(Platform platform, ShardRequests requests, Worker worker, int loops) {
    this.network = platform.network();
    this.requests = requests;
    this.worker = worker;
    this.scanLoops =
        IntStream.range(0, loops).mapToObj(i -> platform.newBulkLoop("scan-" + i)).toList();
  }

  /**
   * Runs a point read in place, and queues a scan for the threads that yield to everything else.
   */
  void receive(NodeId gateway, ShardRequest.Read read) {
    if (!read.bulk()) {
      respond(gateway, read);
    } else if (queued.get() >= MAX_QUEUED_PER_LOOP * scanLoops.size()) {
      Outcome refusal =
          new Outcome.Failed(
              SqlState.INSUFFICIENT_RESOURCES, "too many scans are running; try again later");
      network.send(gateway, Channel.RESPONSE, new ShardResponse.Answer(read.id(), refusal));
    } else {
      queued.incrementAndGet();
      scans.add(() -> respond(gateway, read));
      scanLoops
          .get(Math.floorMod(turns.getAndIncrement(), scanLoops.size()))
          .execute(this::drainScans);
    }
  }

  private void drainScans() {
    for (Runnable scan = scans.poll(); scan != null; scan = scans.poll()) {
      queued.decrementAndGet();
      scan.run();
    }
  }

  private void respond(NodeId gateway, ShardRequest.Read read) {
    network.send(gateway, Channel.RESPONSE, answer(read));
  }

  private ShardResponse answer(ShardRequest.Read read) {
    try {
      ShardReader shard = worker.snapshot(read.shard(), read.stamp());
      if (shard != null) {
        return new ShardResponse.Answer(
            read.id(), new Outcome.Done(requests.read(read.request(), shard)));
      }
    } catch (SqlException e) {
      return new ShardResponse.Answer(read.id(), Outcome.Failed.of(e));
    } catch (EpochGone e) {
      LOG.debug("A read of shard {} at {} came too late", read.shard(), read.stamp());
    } catch (StorageFailure e) {
      worker.reportFailure(e);
    } catch (RuntimeException e) {
      // A read changes nothing, so a bug in one need not stop the node.
      LOG.error("A read of shard {} failed", read.shard(), e);
      return new ShardResponse.Answer(
          read.id(), new Outcome.Failed(SqlState.INTERNAL_ERROR, e.toString()));
    }
    return new ShardResponse.Miss(read.id(), worker.isCollected(read.stamp().epoch()));
  }
}
