package io.tidemark.worker;

import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.query.ShardRequests;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.NotInMemory;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.StorageFailure;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers reads at exactly the epoch that they name, or says that it cannot. Safe from any thread.
 */
final class ReadServer {
  private static final Logger LOG = LoggerFactory.getLogger(ReadServer.class);

  /** They mostly wait for the disk, which serves several reads at once. */
  private static final int COLD_READ_THREADS = 8;

  private final Network network;
  private final ShardRequests requests;
  private final Worker worker;
  private final Pool scans;
  private final Pool coldReads;

  ReadServer(Platform platform, ShardRequests requests, Worker worker, int lanes) {
    this.network = platform.network();
    this.requests = requests;
    this.worker = worker;
    this.scans = new Pool(lanes, i -> platform.newBulkLoop("scan-" + i));
    this.coldReads = new Pool(COLD_READ_THREADS, i -> platform.newLoop("cold-read-" + i));
  }

  /** Runs a point read in place unless it needs the disk. Scans yield to everything else. */
  void receive(NodeId gateway, ShardRequest.Read read) {
    if (read.bulk()) {
      enqueue(scans, gateway, read);
      return;
    }
    try {
      network.send(gateway, Channel.RESPONSE, answer(read, false));
    } catch (NotInMemory e) {
      enqueue(coldReads, gateway, read);
    }
  }

  private void enqueue(Pool pool, NodeId gateway, ShardRequest.Read read) {
    if (!pool.offer(() -> network.send(gateway, Channel.RESPONSE, answer(read, true)))) {
      Outcome refusal =
          new Outcome.Failed(
              SqlState.INSUFFICIENT_RESOURCES, "too many reads are waiting; try again later");
      network.send(gateway, Channel.RESPONSE, new ShardResponse.Answer(read.id(), refusal));
    }
  }

  private ShardResponse answer(ShardRequest.Read read, boolean mayBlock) {
    try {
      ShardReader shard = worker.snapshot(read.shard(), read.stamp());
      if (shard != null) {
        return new ShardResponse.Answer(
            read.id(),
            new Outcome.Done(requests.read(read.request(), mayBlock ? shard : shard.inMemory())));
      }
    } catch (SqlException e) {
      return new ShardResponse.Answer(read.id(), Outcome.Failed.of(e));
    } catch (NotInMemory e) {
      throw e;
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
