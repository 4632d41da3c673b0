package io.tidemark.query.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.query.WriteAdmission;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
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

  /** Stands before a write that has terms. No write has this number. */
  private static final long WITH_TERMS = 0;

  /** Stands for the table of a slot whose pieces the transaction has taken back. */
  static final int PASSED_OVER = 0;

  final long number;
  Phase phase = Phase.STAGING;

  /** The id of each slot's table, or {@link #PASSED_OVER}. */
  int[] tables = {};

  WritePreconditions terms = WritePreconditions.NONE;

  /** Has the transaction's DDL, if there is any. */
  @Nullable RelationId build;

  int pieces;
  int nextPiece;
  int steps;
  int nextStep;

  /**
   * The last key that the next piece has removed, if that is a TRUNCATE or only keys, and has
   * begun.
   */
  byte @Nullable [] truncatedUpTo;

  /** How many rows of the next piece have been merged, if that is an upsert. */
  long mergedRows;

  /** How much of the fullest disk was free when its first piece came. */
  double firstFreeDiskShare;

  long rowCount;
  @Nullable SqlException failure;

  /** Whether a gateway may still ask for the outcome. */
  boolean awaited = true;

  /** While it holds locks, this is when its client last waited for it. */
  long touchedMicros;

  StagedWrite(long number) {
    this.number = number;
  }

  boolean holdsLocks() {
    return phase == Phase.APPLYING || phase == Phase.UNDOING;
  }

  /**
   * Throws unless it may store more. Taking it back, and the checkpoint that then frees its part of
   * the log, may each need a good part of what it has stored so far.
   */
  void requireDisk(WriteAdmission admission) {
    admission.requireDisk();
    // Taking back a TRUNCATE needs all that it has stored, and room for a checkpoint on top.
    double leftShare = truncatedUpTo == null ? 0.5 : 2.0 / 3;
    if (admission.freeDiskShare() < firstFreeDiskShare * leftShare) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "this large write has used too much of a worker's free disk space, and had no effect; split it into smaller ones");
    }
  }

  List<RelationId> tableIds() {
    return Arrays.stream(tables)
        .filter(id -> id != PASSED_OVER)
        .distinct()
        .mapToObj(RelationId::new)
        .toList();
  }

  static StagedWrite readFrom(WireReader in) {
    long first = in.readLong();
    StagedWrite write = new StagedWrite(first == WITH_TERMS ? in.readLong() : first);
    if (first == WITH_TERMS) {
      write.terms = WritePreconditions.readFrom(in);
      write.mergedRows = in.readLong();
      write.firstFreeDiskShare = Double.longBitsToDouble(in.readLong());
    }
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
    terms.writeTo(out.writeLong(WITH_TERMS).writeLong(number));
    out.writeLong(mergedRows)
        .writeLong(Double.doubleToLongBits(firstFreeDiskShare))
        .writeBytes(phase.name().getBytes(UTF_8))
        .writeInts(tables);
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
