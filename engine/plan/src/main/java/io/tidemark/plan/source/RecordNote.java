package io.tidemark.plan.source;

import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What an upsert source remembers of a record besides its values. It is stored with the row or the
 * tombstone, unless a release before 0.4.0 wrote that.
 *
 * @param keyHash of the key's bytes, by which compaction goes
 * @param addedColumns how many columns ADD COLUMN had given the source when the record was read
 * @param expectsTombstone whether a repeated delete came last, so that its tombstone is a repeat
 *     too
 * @param history what a stored key with a position remembers of its earlier changes, encoded
 */
@SuppressWarnings("ArrayRecordComponent") // Notes are never compared.
public record RecordNote(
    int keyHash,
    int addedColumns,
    OtherFields otherFields,
    @Nullable ChangePosition position,
    boolean expectsTombstone,
    byte[] history) {
  private static final byte[] NO_HISTORY = {};
  private static final int HAS_POSITION = 1;
  private static final int EXPECTS_TOMBSTONE = 2;
  private static final int UNSENT_SHIFT = 2;
  private static final int ID_TYPE_SHIFT = 5;
  // The flags of a position.
  private static final int IS_PARTIAL = 1;
  private static final int HAS_READ_TIME = 2;
  private static final int HAS_RUN = 4;
  private static final int HAS_TABLE = 8;
  private static final int HAS_SNAPSHOT = 16;
  private static final int ROLE_SHIFT = 5;
  private static final ChangePosition.Role[] ROLES = ChangePosition.Role.values();

  /** Is stored with the number of added columns. Release 0.4.0 had only short hashes. */
  private static final int HAS_LONG_HASHES = 1 << 19;

  private static final IdType[] ID_TYPES = IdType.values();
  private static final int ANY_FIELDS = OtherFields.MOST + 1;
  private static final int MOST_BYTES_BESIDES_FIELDS =
      3 + 5 * Integer.BYTES + Long.BYTES + 8 * Varints.MAX_BYTES;

  /** Makes the note of a record that has just been read. */
  public RecordNote(
      int keyHash, int addedColumns, OtherFields otherFields, @Nullable ChangePosition position) {
    this(keyHash, addedColumns, otherFields, position, false, NO_HISTORY);
  }

  public RecordNote at(
      ChangePosition otherPosition, boolean nowExpectsTombstone, byte[] otherHistory) {
    return new RecordNote(
        keyHash, addedColumns, otherFields, otherPosition, nowExpectsTombstone, otherHistory);
  }

  /** Returns whether an encoded note has a position, without decoding it. */
  public static boolean hasPosition(BytesVector notes, int row) {
    return !notes.isNull(row) && (notes.data[notes.starts[row]] & HAS_POSITION) != 0;
  }

  /** Returns the type that an encoded note gives its key. Decoding leaves that out. */
  public static IdType idTypeOf(BytesVector notes, int row) {
    return notes.isNull(row)
        ? IdType.NONE
        : ID_TYPES[Byte.toUnsignedInt(notes.data[notes.starts[row]]) >> ID_TYPE_SHIFT];
  }

  /** Decodes one of some notes, which may be NULL. */
  public static @Nullable RecordNote of(BytesVector notes, int row) {
    return notes.isNull(row) ? null : read(notes.data, notes.starts[row]);
  }

  /** Decodes what {@link #toBytes} made. */
  public static RecordNote read(byte[] data, int at) {
    ByteBuffer in = ByteBuffer.wrap(data).position(at);
    int flags = in.get();
    int keyHash = in.getInt();
    int number = (int) readNumber(in);
    int addedColumns = number & ~HAS_LONG_HASHES;
    boolean areShort = number == addedColumns;
    int count = Byte.toUnsignedInt(in.get());
    OtherFields fields =
        count == ANY_FIELDS
            ? OtherFields.ANY
            : new OtherFields(new int[count], areShort, UnsentValues.ofBits(flags >> UNSENT_SHIFT));
    for (int i = 0; i < fields.entries.length; i++) {
      fields.entries[i] = areShort ? in.getChar() : in.getInt();
    }
    if ((flags & HAS_POSITION) == 0) {
      return new RecordNote(keyHash, addedColumns, fields, null);
    }
    ChangePosition position = readPosition(in);
    byte[] history = new byte[(int) readNumber(in)];
    in.get(history);
    return new RecordNote(
        keyHash, addedColumns, fields, position, (flags & EXPECTS_TOMBSTONE) != 0, history);
  }

  private static ChangePosition readPosition(ByteBuffer in) {
    int log = in.getInt();
    long micros = readNumber(in);
    long transaction = readNumber(in);
    long commit = readNumber(in);
    long change = readNumber(in);
    long step = readNumber(in);
    long fingerprint = in.getLong();
    int flags = in.get();
    long readMicros = (flags & HAS_READ_TIME) == 0 ? ChangePosition.UNKNOWN : readNumber(in);
    return new ChangePosition(
        log,
        micros,
        transaction,
        commit,
        change,
        step,
        fingerprint,
        (flags & IS_PARTIAL) != 0,
        readMicros,
        (flags & HAS_RUN) == 0 ? ChangePosition.NO_RUN : in.getInt(),
        (flags & HAS_TABLE) == 0 ? log : in.getInt(),
        (flags & HAS_SNAPSHOT) == 0 ? ChangePosition.NO_SNAPSHOT : in.getInt(),
        ROLES[flags >> ROLE_SHIFT]);
  }

  @SuppressWarnings("EnumOrdinal")
  public byte[] toBytes(IdType ofKey) {
    byte[] bytes = toBytes();
    bytes[0] |= (byte) (ofKey.ordinal() << ID_TYPE_SHIFT);
    return bytes;
  }

  @SuppressWarnings("EnumOrdinal")
  public byte[] toBytes() {
    int[] fields = otherFields.entries;
    boolean areShort = otherFields.areShort || fields.length == 0;
    int flags =
        (position == null ? 0 : HAS_POSITION)
            | (expectsTombstone ? EXPECTS_TOMBSTONE : 0)
            | (otherFields.unsent.bits() << UNSENT_SHIFT);
    ByteBuffer out =
        ByteBuffer.allocate(
            MOST_BYTES_BESIDES_FIELDS + Integer.BYTES * fields.length + history.length);
    writeNumber(
        out.put((byte) flags).putInt(keyHash), addedColumns | (areShort ? 0 : HAS_LONG_HASHES));
    out.put((byte) (otherFields.equals(OtherFields.ANY) ? ANY_FIELDS : fields.length));
    for (int field : fields) {
      if (areShort) {
        out.putChar((char) field);
      } else {
        out.putInt(field);
      }
    }
    if (position != null) {
      writeNumber(out.putInt(position.log()), position.micros());
      writeNumber(out, position.transaction());
      writeNumber(out, position.commit());
      writeNumber(out, position.change());
      writeNumber(out, position.step());
      boolean hasReadTime = position.readMicros() > 0;
      boolean hasRun = position.run() != ChangePosition.NO_RUN;
      boolean hasTable = position.table() != position.log();
      boolean hasSnapshot = position.snapshot() != ChangePosition.NO_SNAPSHOT;
      out.putLong(position.fingerprint())
          .put(
              (byte)
                  ((position.isPartial() ? IS_PARTIAL : 0)
                      | (hasReadTime ? HAS_READ_TIME : 0)
                      | (hasRun ? HAS_RUN : 0)
                      | (hasTable ? HAS_TABLE : 0)
                      | (hasSnapshot ? HAS_SNAPSHOT : 0)
                      | (position.role().ordinal() << ROLE_SHIFT)));
      if (hasReadTime) {
        writeNumber(out, position.readMicros());
      }
      if (hasRun) {
        out.putInt(position.run());
      }
      if (hasTable) {
        out.putInt(position.table());
      }
      if (hasSnapshot) {
        out.putInt(position.snapshot());
      }
      writeNumber(out, history.length);
      out.put(history);
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each buffer here has a whole array of its own.
  private static long readNumber(ByteBuffer in) {
    long number = Varints.read(in.array(), in.position());
    in.position(Varints.skip(in.array(), in.position()));
    return number;
  }

  @SuppressWarnings("ByteBufferBackingArray")
  private static void writeNumber(ByteBuffer out, long number) {
    out.position(Varints.write(out.array(), out.position(), number));
  }
}
