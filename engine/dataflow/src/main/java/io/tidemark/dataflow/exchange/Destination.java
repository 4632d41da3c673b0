package io.tidemark.dataflow.exchange;

import io.tidemark.types.BytesVector;

/** Takes the records for one input of one node. */
public interface Destination {
  /** Copies the rows whose value is not NULL. */
  void send(BytesVector keys, BytesVector values);
}
