package io.tidemark.connectors.sink;

import io.tidemark.connectors.SinkTarget.Changes;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.types.Vector;
import org.jspecify.annotations.Nullable;

/** Turns changes into the keys and values of records. It belongs to one thread. */
abstract class RecordEncoder {
  final boolean debezium;

  RecordEncoder(Sink sink) {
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
