package io.tidemark.query.write;

import io.tidemark.expression.Evaluator;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.operator.RowBuffer;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Rows of one table, kept as encoded batches. */
final class RowLog {
  private final List<SqlType> types;
  private final RowCodec codec;
  private final WriteBudget budget;
  private final List<byte[]> batches = new ArrayList<>();

  /** Rows that were sent before the table gained columns get these values there. */
  private final List<Vector> added = new ArrayList<>();

  /** A shard goes through a request's rows several times, so it decodes a piece's only once. */
  private final IdentityHashMap<byte[], Batch> decoded = new IdentityHashMap<>(0);

  private boolean keepsDecoded;
  private long rowCount;

  RowLog(Relation.Table table, WriteBudget budget) {
    this(table.types(), budget);
    added.addAll(addedValues(table));
  }

  RowLog(List<SqlType> types, WriteBudget budget) {
    this.types = types;
    this.codec = RowCodec.of(types);
    this.budget = budget;
  }

  /** Returns the rows in order, as logs of about the size of a piece. */
  List<RowLog> inPieces() {
    List<RowLog> pieces = new ArrayList<>();
    long bytes = 0;
    for (byte[] batch : batches) {
      if (pieces.isEmpty()
          || pieces.getLast().rowCount >= Upload.PIECE_ROWS
          || bytes + batch.length > Upload.PIECE_BYTES) {
        pieces.add(new RowLog(types, new WriteBudget()));
        bytes = 0;
      }
      pieces.getLast().batches.add(batch);
      pieces.getLast().rowCount += RowCodec.rowCountOf(batch);
      bytes += batch.length;
    }
    return pieces;
  }

  /** Returns what rows that were encoded before a table gained columns hold in those. */
  static List<Vector> addedValues(Relation.Table table) {
    return table.addedValues().stream().map(Evaluator::valueOf).toList();
  }

  /** Adds rows that have no weights. Long ones are encoded a few at a time. */
  void add(Batch rows) {
    for (int from = 0, to; from < rows.size(); from = to) {
      to = endOfPart(rows, from);
      addEncoded(slice(types, rows, from, to));
    }
  }

  /** Returns up to which row to go, to get at least one and not much more than a piece's bytes. */
  static int endOfPart(Batch rows, int from) {
    int to = from;
    for (long bytes = 0; to < rows.size() && bytes <= Upload.PIECE_BYTES; to++) {
      long rowBytes = variableBytes(rows, to);
      // Its columns may share one value, of which the encoded row has a copy for each.
      QueryMemory.DETACHED.checkFits(rowBytes);
      bytes += rowBytes;
    }
    return to;
  }

  /** Returns about how much a row's strings, arrays, documents and long numerics take. */
  static long variableBytes(Batch rows, int row) {
    long bytes = 0;
    for (Vector column : rows.columns()) {
      bytes += column.memoryBytes(row);
    }
    return bytes;
  }

  static Batch slice(List<SqlType> types, Batch rows, int from, int to) {
    if (to - from == rows.size()) {
      return rows;
    }
    RowBuffer part = new RowBuffer(Shape.whole(types));
    part.addRange(rows, from, to);
    return part.batch();
  }

  private void addEncoded(Batch rows) {
    byte[] encoded = codec.encodeBatch(rows);
    budget.take(rows.size(), encoded.length);
    batches.add(encoded);
    rowCount += rows.size();
  }

  /** Adds the rows of another log, whose budget has counted them. */
  void addAll(RowLog other) {
    batches.addAll(other.batches);
    rowCount += other.rowCount;
  }

  /** Like {@link #addAll}, and empties the other log. */
  void takeFrom(RowLog other) {
    addAll(other);
    other.batches.clear();
    other.rowCount = 0;
  }

  /** Gives its rows back to the budget. */
  void discard() {
    budget.giveBack(Math.toIntExact(rowCount), Math.toIntExact(byteCount()));
    batches.clear();
    rowCount = 0;
  }

  long rowCount() {
    return rowCount;
  }

  long byteCount() {
    return batches.stream().mapToLong(batch -> batch.length).sum();
  }

  /** Returns the batches, each decoded only when it is reached. */
  Stream<Batch> batches() {
    return batches.stream()
        .map(each -> keepsDecoded ? decoded.computeIfAbsent(each, this::decode) : decode(each));
  }

  private Batch decode(byte[] batch) {
    return codec.decodeBatch(batch, added);
  }

  /** Returns all rows as one batch. */
  Batch whole() {
    RowBuffer all = new RowBuffer(Shape.whole(types));
    batches().forEach(all::addAll);
    return all.batch();
  }

  /** Returns a supplier of each batch. */
  List<Supplier<Batch>> deferred() {
    return batches.stream().<Supplier<Batch>>map(each -> () -> decode(each)).toList();
  }

  void writeTo(WireWriter out) {
    out.writeLong(rowCount).writeLong(batches.size());
    batches.forEach(out::writeBytes);
  }

  /** Adds the rows that {@link #writeTo} wrote. */
  void readFrom(WireReader in) {
    rowCount += in.readLong();
    for (int count = in.readInt(); count > 0; count--) {
      batches.add(in.readBytes());
    }
    keepsDecoded = byteCount() <= 2 * Upload.PIECE_BYTES;
  }
}
