package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.types.Stamp;
import java.util.List;

/** Messages from gateways to workers. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ShardRequest {
  /**
   * Reads one shard at exactly one committed epoch.
   *
   * @param bulk whether it is a page of a scan
   * @param behind whether the gateway sees ingest trailing its sources
   */
  record Read(long id, Stamp stamp, int shard, boolean bulk, boolean behind, byte[] request)
      implements ShardRequest {}

  /** Point reads at one epoch: a shard and a request for each. */
  record Reads(long id, Stamp stamp, List<Integer> shards, List<byte[]> requests)
      implements ShardRequest {}

  /** A transaction's writes, for the leader of the shard that holds users' tables. */
  record Write(RequestId id, byte[] request) implements ShardRequest {}
}
