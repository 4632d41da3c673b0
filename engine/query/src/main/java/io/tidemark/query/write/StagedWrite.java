package io.tidemark.query.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a transaction has come that is too large for one epoch. Its <em>pieces</em> are requests
 * that each change one table. When a piece's turn comes it is checked against the stored rows and
 * cut into <em>steps</em>, which are applied one by one. If a later piece fails, the steps are
 * taken back, the last first.
 */
final class StagedWrite {
  /** The shard stores these names. */
  enum Phase {
    /** Pieces arrive. */
    STAGING,
    APPLYING,
    UNDOING,
    /** Its tables are whole again, and its pieces and steps are being deleted. */
    OVER
  }

  final long number;
  Phase phase = Phase.STAGING;

  /** The id of each slot's table, or 0 if its pieces are to be passed over. */
  int[] tables = {};

  /** Has the transaction's DDL, if there is any. */
  @Nullable RelationId build;

  int pieces;
  int nextPiece;
  int steps;
  int nextStep;

  /** The last key that the next piece has removed, if that is a TRUNCATE and has begun. */
  byte @Nullable [] truncatedUpTo;

  long rowCount;
  @Nullable SqlException failure;

  /** Whether a gateway may still ask for the outcome. */
  boolean awaited = true;

  long touchedMicros;

  StagedWrite(long number) {
    this.number = number;
  }

  boolean holdsLocks() {
    return phase == Phase.APPLYING || phase == Phase.UNDOING;
  }

  List<RelationId> tableIds() {
    return Arrays.stream(tables)
        .filter(id -> id != 0)
        .distinct()
        .mapToObj(RelationId::new)
        .toList();
  }

  static StagedWrite readFrom(WireReader in) {
    StagedWrite write = new StagedWrite(in.readLong());
    write.phase = Phase.valueOf(new String(in.readBytes(), UTF_8));
    write.tables = in.readInts();
    write.build = in.readBoolean() ? new RelationId(in.readInt()) : null;
    write.pieces = in.readInt();
    write.nextPiece = in.readInt();
    write.steps = in.readInt();
    write.nextStep = in.readInt();
    write.truncatedUpTo = in.readOptionalBytes();
    write.rowCount = in.readLong();
    byte[] failure = in.readOptionalBytes();
    write.failure = failure == null ? null : SqlException.fromText(new String(failure, UTF_8));
    write.awaited = in.readBoolean();
    write.touchedMicros = in.readLong();
    return write;
  }

  void writeTo(WireWriter out) {
    out.writeLong(number).writeBytes(phase.name().getBytes(UTF_8)).writeInts(tables);
    out.writeBoolean(build != null);
    if (build != null) {
      out.writeLong(build.value());
    }
    out.writeLong(pieces)
        .writeLong(nextPiece)
        .writeLong(steps)
        .writeLong(nextStep)
        .writeBytes(truncatedUpTo)
        .writeLong(rowCount)
        .writeBytes(failure == null ? null : failure.toText().getBytes(UTF_8))
        .writeBoolean(awaited)
        .writeLong(touchedMicros);
  }
}
