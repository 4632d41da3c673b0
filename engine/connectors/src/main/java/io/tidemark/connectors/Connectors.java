package io.tidemark.connectors;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SourceStream;
import io.tidemark.plan.progress.StreamProgress;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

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

  /**
   * Opens a reader for all of a stream's relations. A connector whose streams feed others than
   * their source overrides it.
   */
  default SourceReader reader(SourceStream stream, Map<RelationId, WantedColumns> wanted) {
    return reader(stream.source(), requireNonNull(wanted.get(stream.id())));
  }

  /**
   * Returns whether a source's stream has one partition, one reader at a time, and nothing before
   * its committed offset, as a replication slot has. Nobody then opens a reader for a warm-up, a
   * trial or a replay, so views can only start from stored rows.
   */
  default boolean hasOneReader(Relation.Source source) {
    return false;
  }

  /**
   * Returns what a source's options change in its {@linkplain SourceMonitor.Listing list} without a
   * look, or null. This does not block.
   */
  default SourceMonitor.@Nullable Amendment amendment(Relation.Source source, int countersBefore) {
    return null;
  }

  /**
   * Begins to drop the slot of a source that is gone, and tells whether that needs no further try.
   *
   * @param server a slot with a given name is somebody else's on any other
   * @param lsn and so it is if it is further than this
   * @param moved the source at its present address, if it has only left this one
   */
  default Future<Boolean> release(
      Relation.Source source, String server, long lsn, Relation.@Nullable Source moved) {
    return CompletableFuture.completedFuture(true);
  }

  /** Opens the survey of a source that has a registry. This does not block. */
  default SchemaSurvey survey(Relation.Source source) {
    return _ -> null;
  }

  /** Begins to compare a source's log with what it has read of another. This does not block. */
  default MirrorCheck checkMirror(Relation.Source source, StreamProgress read) {
    return MirrorCheck.failed("only a Kafka topic has mirrors");
  }

  /** Returns a new keeper of archives. A worker needs one. */
  default Archivist archivist() {
    return _ -> List.of();
  }

  /** Returns where a sink sends its changes. This contacts nobody. */
  default SinkTarget target(Sink sink) {
    throw SqlException.unsupported("a sink");
  }
}
