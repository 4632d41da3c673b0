package io.tidemark.server.node;

import io.tidemark.connectors.postgres.PostgresSource;
import io.tidemark.connectors.standard.StandardConnectors;
import io.tidemark.gateway.session.SourceChecks;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.upstream.SlotOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a gateway's DDL reach the databases of sources. */
final class PostgresDatabases implements SourceChecks.Databases {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresDatabases.class);

  @Override
  public Relation.SourceTable describe(Relation.Source source, Relation.SourceTable table) {
    StandardConnectors.validate(source);
    return new PostgresSource(source).describe(table);
  }

  @Override
  public Relation.Source admit(Relation.Source source) {
    return PostgresSource.admit(source);
  }

  @Override
  public void release(Relation.Source source, String server) {
    if (!PostgresSource.release(source, server, Long.MAX_VALUE, /* moved= */ null)) {
      LOG.warn(
          "Replication slot {} of {} is not dropped yet", SlotOptions.of(source).slot(), source);
    }
  }
}
