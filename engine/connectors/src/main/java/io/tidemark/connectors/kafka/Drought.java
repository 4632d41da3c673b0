package io.tidemark.connectors.kafka;

import java.time.Duration;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * For how long a broker has given none of the records that it says a partition has. Kafka 3.6 and
 * 3.7 cancel a read of tiered storage when the fetch's wait ends, so the next fetch waits longer.
 * Not all fetches do, since a broker that is frozen would be noticed that much later.
 */
final class Drought {
  static final int LONGEST_WAIT_MILLIS = 16_000;
  private static final int FIRST_WAIT_MILLIS = 500;
  private static final long LASTING_NANOS = Duration.ofSeconds(3).toNanos();

  private long offset;
  private long dryNanos;
  private int waitMillis;

  /**
   * Takes the answer to a fetch.
   *
   * @param end up to where that fetch may read, as the answer says
   * @param hadRoom whether no partition before this one has brought records
   */
  void note(PartitionData data, long from, long end, boolean hadRoom, long tookNanos) {
    if (data.errorCode() != Errors.NONE.code() || FetchResponse.isDivergingEpoch(data)) {
      return;
    }
    if (from >= end) {
      end();
    } else if (FetchResponse.recordsSize(data) > 0) {
      // The wait stays, since the next records lie in the same store.
      dryNanos = 0;
    } else if (hadRoom) {
      offset = from;
      dryNanos += tookNanos;
      waitMillis = Math.clamp(2L * waitMillis, FIRST_WAIT_MILLIS, LONGEST_WAIT_MILLIS);
    }
  }

  /** Returns for how long the next fetch has to be willing to wait. */
  int waitMillis() {
    return waitMillis;
  }

  boolean isLasting() {
    return dryNanos >= LASTING_NANOS;
  }

  void end() {
    dryNanos = 0;
    waitMillis = 0;
  }

  String describe(int partition) {
    return "the broker has records of partition %d from offset %d on, but gives none; if the topic has tiered storage, check that"
        .formatted(partition, offset);
  }
}
