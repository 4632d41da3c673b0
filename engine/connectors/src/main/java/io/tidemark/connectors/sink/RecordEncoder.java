package io.tidemark.connectors.sink;

import io.tidemark.connectors.SinkTarget.Changes;
import io.tidemark.connectors.decoding.BytePairs;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.types.Vector;
import org.jspecify.annotations.Nullable;

/** Turns changes into the keys and values of records. It belongs to one thread. */
abstract class RecordEncoder {
  final boolean debezium;

  /** Debezium adds such fields to a row that it flattens. */
  private final boolean hasNamesOfDebezium;

  RecordEncoder(Sink sink) {
    hasNamesOfDebezium = sink.columns().stream().anyMatch(column -> column.name().startsWith("__"));
    debezium = sink.envelope() == Sink.Envelope.DEBEZIUM;
  }

  /** A key's bytes pick its partition, so no release may change them. */
  abstract byte[] key(Vector[] keys, int row);

  /** Returns the id that keys start with, if they have one and can come again. */
  @Nullable Integer keySchemaId() {
    return null;
  }

  abstract byte[] row(Vector[] rows, int row);

  /** Returns Debezium's event for a change. */
  abstract byte[] event(Changes changes, int change, String op);

  /** Returns whether a value just encoded may hold a placeholder, or a string for a document. */
  abstract boolean hasMisleadingValue(byte @Nullable [] value);

  /** Returns whether a source could take the record that was just encoded for one of Debezium's. */
  final boolean mayMislead(byte @Nullable [] key, byte @Nullable [] value) {
    // MongoDB's keys are texts such as {"$oid": …}.
    return hasMisleadingValue(value)
        || hasNamesOfDebezium
        || (debezium && key != null && BytePairs.occurs(key, 0, key.length, '"', '$'));
  }

  /** Returns null for a delete. */
  final byte @Nullable [] value(Changes changes, int change) {
    int after = changes.after()[change];
    if (!debezium) {
      return after == Changes.NONE ? null : row(changes.rows(), after);
    } else if (changes.before()[change] == Changes.NONE) {
      return event(changes, change, changes.isSnapshot() ? "r" : "c");
    }
    return event(changes, change, after == Changes.NONE ? "d" : "u");
  }
}
