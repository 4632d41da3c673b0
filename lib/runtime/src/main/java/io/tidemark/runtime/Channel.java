package io.tidemark.runtime;

/** A kind of traffic. Each has its own connections, so control messages never wait behind data. */
public enum Channel {
  /** Between coordinators. */
  RAFT,
  /** To the coordinator role. */
  COORDINATOR,
  /** From coordinators to the worker role. */
  WORKER,
  /** Replies and notices to the gateway role. */
  GATEWAY,
  /** From coordinators to a node as a whole. */
  MEMBERSHIP,
  /** Rows and deltas between workers. */
  DATA,
  /** Rebuilding a copy. */
  COPY,
  /** Reads and writes, from gateways to workers. */
  REQUEST,
  /** Their results. */
  RESPONSE,
  /** The results of batches of point reads, which are small and so need no thread of their own. */
  ANSWERS,
  /** Gateways' requests to confirm an epoch. Every query waits for one. */
  CONFIRM,
  /** The coordinators' answers to them. */
  CONFIRMED,
  /** Deltas from workers to serving nodes, and the requests for them. */
  FEED,
  /** Whether the reader of another channel is busy. Only the network itself uses it. */
  PING
}
