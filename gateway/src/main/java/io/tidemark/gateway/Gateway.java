package io.tidemark.gateway;

import io.tidemark.client.Cluster;
import io.tidemark.plan.Relation;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Serves a cluster's SQL over the PostgreSQL protocol. */
public final class Gateway implements AutoCloseable {
  private Gateway() {}

  /**
   * Starts listening.
   *
   * @param validateSource throws a {@link SqlException} if a new source's options are wrong. It may
   *     block.
   */
  public static Gateway start(
      Cluster cluster,
      InetSocketAddress address,
      int threads,
      Consumer<Relation.Source> validateSource) {
    return new Gateway();
  }

  @Override
  public void close() {}
}
