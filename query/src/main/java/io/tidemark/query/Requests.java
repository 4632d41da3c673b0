package io.tidemark.query;

import io.tidemark.types.SqlException;

/** The workers' entry point. */
public final class Requests {
  private Requests() {}

  /** Returns a handler for all of a node's shards and threads. */
  @SuppressWarnings("DoNotCallSuggester")
  public static ShardRequests create() {
    throw SqlException.unsupported("reading shards");
  }
}
