package io.tidemark.dataflow.logged;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.codec.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the values of a {@link ChunkLog}'s table, in one shard after another. A key is a
 * queue's name and a number. A chunk is a {@link Label} and then the bytes of a {@link StringList}.
 */
final class Chunks {
  static final int CHUNK_BYTES = 16 << 10;

  private final TableId table;
  private final Records gets = new Records();
  private final Records puts = new Records();
  private @Nullable ShardWriter state;

  /**
   * What can be told of a chunk without looking at its rows.
   *
   * @param ripeMicros the chunk may go once the log's horizon is beyond this
   * @param latestMicros no row's time is later
   * @param hasCarries whether its strings are {@link Carries}, and no rows
   */
  record Label(long ripeMicros, long latestMicros, boolean hasCarries) {
    static final int BYTES = 2 * Long.BYTES + 1;
    static final Label PLAIN = new Label(0, 0, false);
    static final Label CARRIES = new Label(0, 0, true);

    /** Returns that of a base's rows, which all lie before a horizon. */
    static Label before(long horizon) {
      return new Label(horizon, horizon, false);
    }

    static Label read(ByteBuffer in) {
      return new Label(in.getLong(), in.getLong(), in.get() != 0);
    }

    void write(ByteBuffer out) {
      out.putLong(ripeMicros).putLong(latestMicros).put((byte) (hasCarries ? 1 : 0));
    }
  }

  /** The chunks with one name, from the number {@link #first} up to {@link #end}. */
  final class Queue {
    static final int BYTES = 1 + 2 * Long.BYTES;

    byte name;
    long first;
    long end;

    /** Takes what {@link #save} wrote, or zeros and the name that the queue then has. */
    void load(ByteBuffer in, int firstName) {
      byte stored = in.get();
      name = stored == 0 ? (byte) firstName : stored;
      first = in.getLong();
      end = in.getLong();
    }

    void save(ByteBuffer out) {
      out.put(name).putLong(first).putLong(end);
    }

    boolean isEmpty() {
      return first == end;
    }

    /** Appends strings in as many chunks as they need. */
    void add(StringList strings, Label label) {
      for (int from = 0, to; from < strings.used; from = to) {
        to = strings.used - from <= CHUNK_BYTES ? strings.used : from;
        while (to < strings.used && to - from < CHUNK_BYTES) {
          to = strings.skip(to);
        }
        addChunk(strings.data, from, to, label);
      }
    }

    void addChunk(byte[] data, int from, int to, Label label) {
      addKey(puts.keys, name, end++);
      BytesVector values = puts.values;
      values.reserveBytes(Label.BYTES);
      label.write(ByteBuffer.wrap(values.data, values.used, Label.BYTES));
      values.addWritten(values.append(Label.BYTES, data, from, to - from));
      if (values.used > ShardWriter.PAGE_BYTES / 8) {
        flush();
      }
    }

    /** Reads a chunk into a page, which has yet to {@linkplain Page#accept accept} it. */
    Label read(long number, Page page) {
      // A chunk of this turn may not have been stored yet, but deletions can wait.
      if (puts.values.used > 0) {
        flush();
      }
      BytesVector chunks = page.chunks;
      get(name, number, chunks);
      if (chunks.isNull(chunks.size - 1)) {
        throw new InvariantViolation("%s lacks chunk %d of %d".formatted(table, number, name));
      }
      return Label.read(ByteBuffer.wrap(chunks.data, chunks.starts[chunks.size - 1], Label.BYTES));
    }

    void dropFirst() {
      put(name, first++, null);
    }
  }

  /** Some chunks that have been read, and their strings. */
  static final class Page {
    private final BytesVector chunks = new BytesVector();
    final BytesVector strings = new BytesVector();
    private long[] latest = {};

    void clear() {
      chunks.clear();
      strings.clear();
    }

    int bytes() {
      return chunks.used;
    }

    /** Adds the strings of the chunk that was read last. */
    void accept() {
      int start = chunks.starts[chunks.size - 1];
      int end = start + chunks.lengths[chunks.size - 1];
      int first = strings.size;
      StringList.split(chunks.data, start + Label.BYTES, end, strings);
      latest = Scratch.atLeast(latest, strings.size);
      Label label = Label.read(ByteBuffer.wrap(chunks.data, start, Label.BYTES));
      Arrays.fill(latest, first, strings.size, label.latestMicros);
    }

    /** Returns the rows from a time on, if the strings are {@link PackedRows}. */
    BytesVector rows(Shape shape, long fromMicros) {
      return PackedRows.unpack(shape.partition, strings, row -> latest[row], fromMicros);
    }
  }

  Chunks(TableId table) {
    this.table = table;
  }

  void open(ShardWriter shard) {
    state = shard;
    puts.clear();
  }

  void get(byte name, long number, BytesVector into) {
    gets.clear();
    addKey(gets.keys, name, number);
    requireNonNull(state).get(table, gets.keys, into);
  }

  /** Sets or deletes a value by the next {@link #flush}. */
  void put(byte name, long number, byte @Nullable [] value) {
    addKey(puts.keys, name, number);
    if (value == null) {
      puts.values.addNull();
    } else {
      puts.values.add(value);
    }
  }

  void flush() {
    if (puts.size() > 0) {
      requireNonNull(state).put(table, puts.keys, puts.values);
      puts.clear();
    }
  }

  private static void addKey(BytesVector keys, byte name, long number) {
    keys.reserveBytes(1 + Varints.MAX_BYTES);
    keys.data[keys.used] = name;
    keys.addWritten(Varints.write(keys.data, keys.used + 1, number) - keys.used);
  }
}
