package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages from gateways to workers. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ShardRequest {
  /**
   * Reads a shard, and perhaps others that the worker has, at exactly one committed epoch.
   *
   * @param bulk whether it is a page of a scan
   * @param large whether that scan has had many pages, so that those of other scans go first
   */
  record Read(long id, Stamp stamp, int shard, boolean bulk, boolean large, byte[] request)
      implements ShardRequest {}

  /** Point reads at one epoch: a shard and a request for each. */
  record Reads(long id, Stamp stamp, List<Integer> shards, List<byte[]> requests)
      implements ShardRequest {}

  /**
   * A transaction's writes, for the leader of the shard that holds users' tables.
   *
   * @param build has the transaction's DDL, if there is any
   * @param deadlineMicros it does not run in an epoch with a later timestamp, so that one that was
   *     held up on its way cannot overwrite what its client has written since
   * @param awaitedMicros the time of an epoch at which its client still waited, or else 0
   * @param timeResets as in that epoch's catalog. After a further one, neither time means anything.
   * @param isRepeat whether it has been sent before
   */
  record Write(
      RequestId id,
      byte[] request,
      @Nullable RelationId build,
      long deadlineMicros,
      long awaitedMicros,
      int timeResets,
      boolean isRepeat)
      implements ShardRequest {
    /** Asks for the outcome of a write that was sent before, and makes it fail if it has none. */
    public static Write withdrawal(RequestId id) {
      return new Write(id, new byte[0], null, Long.MAX_VALUE, 0, 0, true);
    }

    public boolean isWithdrawal() {
      return request.length == 0;
    }
  }
}
