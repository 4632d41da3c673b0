package io.tidemark.connectors;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.SqlException;
import java.util.BitSet;

/** Opens sources and sinks by their options. */
public interface Connectors {
  /** Starts to watch a source's partitions. This does not block. */
  SourceMonitor monitor(Relation.Source source);

  /**
   * Opens a reader with no partitions. This does not block.
   *
   * @param columns those to decode. Which events are rejected does not depend on it.
   */
  SourceReader reader(Relation.Source source, BitSet columns);

  /**
   * Opens a reader that also decodes paths. Connectors whose sources can have jsonb override it.
   */
  default SourceReader reader(Relation.Source source, WantedColumns wanted) {
    return reader(source, wanted.columns());
  }

  /** Opens the survey of a source that has a registry. This does not block. */
  default SchemaSurvey survey(Relation.Source source) {
    return _ -> null;
  }

  /** Returns where a sink sends its changes. This contacts nobody. */
  default SinkTarget target(Sink sink) {
    throw SqlException.unsupported("a sink");
  }
}
