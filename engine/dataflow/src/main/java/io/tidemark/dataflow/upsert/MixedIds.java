package io.tidemark.dataflow.upsert;

import io.tidemark.plan.source.IdType;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Follows the documents of MongoDB that share one key of an upsert source, since their ids differ
 * only in type. The key's row holds the one that was written last, and is unknown while another
 * exists. Beyond two documents, it is unknown for good.
 */
final class MixedIds {
  static final String REASON =
      "MongoDB's ids of two types share this key, so delete one document and then write the other, or create the source again with _id JSONB PRIMARY KEY, over events that are not flattened";

  private static final int DOCUMENT_BYTES = 2 + 2 * Integer.BYTES;

  /** A document whose records lie in several partitions has no delete that is surely its last. */
  private static final int SEVERAL_PARTITIONS = -1;

  /**
   * What a record says of its document.
   *
   * @param keyHash of the key's bytes, which is all that a flattened tombstone shows of its type
   */
  @SuppressWarnings("EnumOrdinal")
  record Document(IdType type, int keyHash, int partition, boolean exists) {
    private static Document read(ByteBuffer in) {
      return new Document(IdType.values()[in.get()], in.getInt(), in.getInt(), in.get() != 0);
    }

    private void write(ByteBuffer out) {
      out.put((byte) type.ordinal()).putInt(keyHash).putInt(partition).put((byte) (exists ? 1 : 0));
    }

    private Document as(IdType otherType) {
      return new Document(otherType, keyHash, partition, exists);
    }
  }

  /** That of the row. Its type is MIXED once the documents can no longer be told apart. */
  private Document held;

  private @Nullable Document other;

  /** Whether the row is in doubt for a reason of its own, which its flaw may hide. */
  private boolean wasInDoubt;

  /** Takes a key's stored note, and what its stored record shows. */
  MixedIds(BytesVector notes, int key, int partition, boolean hasRow, boolean isInDoubt) {
    RecordNote note = RecordNote.of(notes, key);
    held =
        new Document(
            RecordNote.idTypeOf(notes, key), note == null ? 0 : note.keyHash(), partition, hasRow);
    wasInDoubt = isInDoubt;
    if (note != null && held.type == IdType.MIXED) {
      ByteBuffer in = ByteBuffer.wrap(notes.bytes(key)).position(note.toBytes().length);
      // Release 0.4.0 stored nothing after the note.
      if (in.hasRemaining()) {
        held = Document.read(in);
        other = Document.read(in);
        wasInDoubt = in.get() != 0;
      }
    }
  }

  /** Returns the type that each key has in its stored note and those of a batch's rows. */
  static IdType[] typesOf(BytesVector storedNotes, UpsertEvents events) {
    IdType[] types = new IdType[storedNotes.size];
    Arrays.setAll(types, key -> RecordNote.idTypeOf(storedNotes, key));
    for (int row = 0; row < events.size(); row++) {
      types[events.key(row)] = types[events.key(row)].and(events.idType(row));
    }
    return types;
  }

  boolean heldExists() {
    return held.exists;
  }

  boolean wasInDoubt() {
    return wasInDoubt;
  }

  boolean hideRow() {
    return held.type == IdType.MIXED || (other != null && other.exists);
  }

  /** Gives a record its type if it does not show that. */
  Document identify(Document record) {
    if (record.type != IdType.NONE) {
      if (other == null
          && !record.exists
          && isOfAnother(record)
          && record.keyHash == held.keyHash) {
        // The delete's key and its value name different documents.
        loseTrack();
      }
      return record;
    } else if (other == null) {
      return record.as(held.type);
    }
    boolean isHeld = record.keyHash == held.keyHash;
    boolean isOther = record.keyHash == other.keyHash;
    if (isHeld == isOther && other.exists) {
      loseTrack();
      return record.as(held.type);
    }
    return record.as(isOther && !isHeld ? other.type : held.type);
  }

  boolean isOfAnother(Document record) {
    return held.type != IdType.NONE && held.type != IdType.MIXED && record.type != held.type;
  }

  /** Takes a record of another document, which leaves the row as it is. */
  void passOver(Document record) {
    if (other == null || !other.exists) {
      other = record;
    } else if (other.type != record.type) {
      loseTrack();
    } else {
      other =
          other.partition == record.partition
              ? record
              : new Document(record.type, record.keyHash, SEVERAL_PARTITIONS, true);
    }
  }

  /** Takes a record that replaces the row. */
  void hold(Document record, boolean hadRow) {
    if (isOfAnother(record)) {
      if (other != null && other.type == record.type) {
        other = null;
      }
      passOver(new Document(held.type, held.keyHash, held.partition, hadRow));
    }
    if (held.type != IdType.MIXED) {
      held = record;
    }
  }

  private void loseTrack() {
    held = held.as(IdType.MIXED);
    other = null;
  }

  /** Encodes the key's note, with both documents after it if it has had two. */
  byte[] encode(RecordNote note, boolean hasRow, boolean isInDoubt) {
    if (other == null) {
      return note.toBytes(held.type);
    }
    byte[] start = note.toBytes(IdType.MIXED);
    ByteBuffer out = ByteBuffer.allocate(start.length + 2 * DOCUMENT_BYTES + 1).put(start);
    new Document(held.type, held.keyHash, held.partition, hasRow).write(out);
    other.write(out);
    return out.put((byte) (isInDoubt ? 1 : 0)).array();
  }
}
