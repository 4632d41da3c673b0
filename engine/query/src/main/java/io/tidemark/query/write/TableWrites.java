package io.tidemark.query.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What a transaction asks of one table, as it travels to the shard.
 *
 * @param proposals run first, on the rows that the table has at the commit
 * @param vacatedKeys as {@link WrittenKeys#of} takes them
 */
record TableWrites(Mode mode, List<Proposals> proposals, TableChange change, long[] vacatedKeys) {
  private TableWrites(Mode mode, List<Proposals> proposals, TableChange change) {
    this(mode, proposals, change, WrittenKeys.NONE);
  }

  /** How the shard treats them. */
  enum Mode {
    PLAIN,
    /** The proposals are one statement's, which may not write a key twice. */
    ONE_STATEMENT,
    /** ON CONFLICT found the added keys free at the transaction's epoch. */
    MERGED,
    /** All stored rows go. */
    TRUNCATING
  }

  static TableWrites readFrom(WireReader in, Function<RelationId, Relation.Table> tables) {
    Mode mode = readMode(in);
    List<Proposals> proposals =
        Stream.generate(() -> Proposals.readFrom(in)).limit(in.readInt()).toList();
    TableChange change = TableChange.readFrom(in, tables);
    // A piece that an earlier release has stored ends here.
    int vacated = in.hasMore() ? in.readInt() : 0;
    return new TableWrites(
        mode, proposals, change, LongStream.generate(in::readLong).limit(vacated).toArray());
  }

  /** Reads one of the {@link #pieces} of a table. */
  static TableWrites readPiece(WireReader in, Relation.Table table) {
    if (RequestKind.read(in) != RequestKind.APPLY_SCANNED) {
      return readFrom(in, _ -> table);
    }
    // Earlier releases stored a long statement, and its parameters, before the rows that it found.
    var _ = in.readBytes();
    var _ = in.readBytes();
    TableChange change = TableChange.readFrom(in, _ -> table);
    return new TableWrites(
        Mode.PLAIN, List.of(), change, WrittenKeys.hashes(table, change.removed()));
  }

  /** Returns whether a request is one of the {@link #pieces} that remove all rows. */
  static boolean truncates(byte[] piece) {
    WireReader in = new WireReader(piece);
    return RequestKind.read(in) == RequestKind.CHANGE_ROWS && readMode(in) == Mode.TRUNCATING;
  }

  private static Mode readMode(WireReader in) {
    return Mode.valueOf(new String(in.readBytes(), UTF_8));
  }

  void writeTo(WireWriter out) {
    out.writeBytes(mode.name().getBytes(UTF_8)).writeLong(proposals.size());
    proposals.forEach(each -> each.writeTo(out));
    change.writeTo(out);
    out.writeLong(vacatedKeys.length);
    Arrays.stream(vacatedKeys).forEach(out::writeLong);
  }

  /** Returns requests of bounded size that have the same effect, one after the other. */
  List<byte[]> pieces() {
    Relation.Table table = change.table();
    TableChange none = new TableChange(table, new WriteBudget());
    List<TableWrites> pieces = new ArrayList<>();
    if (mode == Mode.TRUNCATING) {
      pieces.add(new TableWrites(mode, List.of(), none));
    }
    Mode rest = mode == Mode.TRUNCATING ? Mode.PLAIN : mode;
    for (Proposals each : proposals) {
      if (mode == Mode.ONE_STATEMENT && each.action().updates()) {
        // The shard would notice a key that comes twice only within one piece.
        each.requireDistinctKeys(table);
      }
      for (RowLog part : each.rows().inPieces()) {
        pieces.add(new TableWrites(rest, List.of(new Proposals(each.action(), part)), none));
      }
    }
    for (RowLog part : change.removed().inPieces()) {
      long[] vacated = WrittenKeys.those(WrittenKeys.hashes(table, part), vacatedKeys, true);
      pieces.add(
          new TableWrites(rest, List.of(), new TableChange(table, part, none.added()), vacated));
    }
    for (RowLog part : change.added().inPieces()) {
      pieces.add(new TableWrites(rest, List.of(), new TableChange(table, none.removed(), part)));
    }
    return pieces.stream().map(TableWrites::request).toList();
  }

  private byte[] request() {
    WireWriter out = RequestKind.CHANGE_ROWS.begin();
    writeTo(out);
    return out.toBytes();
  }

  long proposedRows() {
    return proposals.stream().mapToLong(each -> each.rows().rowCount()).sum();
  }
}
