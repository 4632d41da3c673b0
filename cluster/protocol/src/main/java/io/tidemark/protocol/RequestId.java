package io.tidemark.protocol;

/**
 * Identifies a request that must take effect once, however often it is sent.
 *
 * @param client is new for each start of a gateway
 * @param settledBelow the client no longer waits for requests with lower sequence numbers
 */
public record RequestId(long client, long sequence, long settledBelow) {}
