package io.tidemark.query.write;

/** A change of the stored rows, how many rows its statement reports, and which keys it writes. */
record Resolved(TableChange change, long rowCount, WrittenKeys keys) {
  Resolved(TableChange change, long[] vacatedKeys) {
    this(change, change.rowCount(), WrittenKeys.of(change, vacatedKeys));
  }
}
