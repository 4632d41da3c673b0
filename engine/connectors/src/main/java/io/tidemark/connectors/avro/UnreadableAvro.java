package io.tidemark.connectors.avro;

/** Says why one record cannot be read. */
public final class UnreadableAvro extends Exception {
  public UnreadableAvro(String reason) {
    super(reason, null, false, false);
  }
}
