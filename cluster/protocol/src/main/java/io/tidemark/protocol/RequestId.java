package io.tidemark.protocol;

import java.util.List;

/**
 * Identifies a request that must take effect once, however often it is sent.
 *
 * @param client is new for each start of a gateway
 * @param settledBelow the client no longer waits for requests with lower sequence numbers
 * @param underWay except for these, which it knows to have begun
 */
public record RequestId(long client, long sequence, long settledBelow, List<Long> underWay) {
  public RequestId(long client, long sequence, long settledBelow) {
    this(client, sequence, settledBelow, List.of());
  }
}
