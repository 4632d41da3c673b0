package io.tidemark.gateway.subscribe;

import com.google.common.base.Ascii;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Some rows of a stream. Many subscribers may read it at once, and share its wire formats. */
public final class Chunk {
  private final Batch rows;
  private final Map<Object, byte[]> encodings = new ConcurrentHashMap<>(2);
  private final AtomicLong roomBytes = new AtomicLong();

  /** What a row of the stream says, by its name in lower case. */
  public enum Change {
    DELETE,
    INSERT,
    /** The rows so far add up to the query's result at this epoch. */
    COMMIT,
    /** This epoch is now pinned. */
    PIN;

    private final String text = Ascii.toLowerCase(name());
  }

  /** Puts the epoch and the kind of change in front of a query's rows. */
  Chunk(long epoch, Change change, Batch values) {
    LongVector epochs = new LongVector();
    BytesVector changes = new BytesVector();
    for (int i = 0; i < values.size(); i++) {
      epochs.add(epoch);
      changes.add(change.text);
    }
    Vector[] columns = new Vector[2 + values.columns().length];
    columns[0] = epochs;
    columns[1] = changes;
    System.arraycopy(values.columns(), 0, columns, 2, values.columns().length);
    rows = new Batch(columns, values.size());
  }

  /** Returns one row that has NULL in the query's columns. */
  static Chunk marker(long epoch, Change change, int columnCount) {
    Vector nothing = new LongVector();
    nothing.addNull();
    Vector[] columns = new Vector[columnCount];
    Arrays.fill(columns, nothing);
    return new Chunk(epoch, change, new Batch(columns, 1));
  }

  public Batch rows() {
    return rows;
  }

  /** Lets it keep so many bytes of messages, which have been paid for. */
  Chunk withRoom(long bytes) {
    roomBytes.set(bytes);
    return this;
  }

  public long roomBytes() {
    return roomBytes.get();
  }

  /** Returns the messages for all rows, if a subscriber with the same formats has left them. */
  public byte @Nullable [] encodedAs(Object encoding) {
    return encodings.get(encoding);
  }

  /** Keeps the messages for all rows, if there is room. */
  public void share(Object encoding, byte[] messages) {
    encodings.computeIfAbsent(
        encoding, _ -> roomBytes.addAndGet(-messages.length) < 0 ? null : messages);
  }
}
