package io.tidemark.dataflow.layout;

import io.tidemark.plan.source.RecordNote;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link RecordNote} follows the columns of an upsert source's row or tombstone: after two
 * zero bytes and its length. Added columns start with no zero, and a {@link Flaw}, which comes
 * last, with one. Each method takes the position at which the row's columns end.
 */
public final class StoredNotes {
  private static final int MARK_BYTES = 2;

  private StoredNotes() {}

  /** Adds one of some encoded rows with a note, or as it is if the note is NULL. */
  public static void addJoined(
      BytesVector to, BytesVector rows, int row, BytesVector notes, int note) {
    if (notes.isNull(note)) {
      to.addFrom(rows, row);
      return;
    }
    to.reserveBytes(rows.lengths[row] + MARK_BYTES + Varints.MAX_BYTES + notes.lengths[note]);
    System.arraycopy(rows.data, rows.starts[row], to.data, to.used, rows.lengths[row]);
    int at = to.used + rows.lengths[row];
    to.data[at++] = 0;
    to.data[at++] = 0;
    at = Varints.write(to.data, at, notes.lengths[note]);
    System.arraycopy(notes.data, notes.starts[note], to.data, at, notes.lengths[note]);
    to.addWritten(at + notes.lengths[note] - to.used);
  }

  /** Adds the encoded note of a stored row, or NULL. */
  public static void addNote(BytesVector to, BytesVector stored, int row, int end) {
    if (exists(stored, row, end)) {
      int start = Varints.skip(stored.data, end + MARK_BYTES);
      to.add(stored.data, start, skip(stored, row, end) - start);
    } else {
      to.addNull();
    }
  }

  public static @Nullable RecordNote read(BytesVector stored, int row, int end) {
    return exists(stored, row, end)
        ? RecordNote.read(stored.data, Varints.skip(stored.data, end + MARK_BYTES))
        : null;
  }

  /** Returns where a stored row goes on after its note, if it has one. */
  static int skip(BytesVector stored, int row, int end) {
    int at = end + MARK_BYTES;
    return exists(stored, row, end)
        ? Varints.skip(stored.data, at) + (int) Varints.read(stored.data, at)
        : end;
  }

  private static boolean exists(BytesVector stored, int row, int end) {
    return !stored.isNull(row)
        && end + MARK_BYTES < stored.starts[row] + stored.lengths[row]
        && stored.data[end] == 0
        && stored.data[end + 1] == 0;
  }
}
