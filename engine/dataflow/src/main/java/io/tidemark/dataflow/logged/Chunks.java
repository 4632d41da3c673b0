package io.tidemark.dataflow.logged;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.storage.memory.Native;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.Varints;
import java.nio.ByteBuffer;
import java.util.List;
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
  private @Nullable ShardReader reader;
  private @Nullable ShardWriter writer;

  /** What a chunk's strings are. */
  enum Content {
    ROWS,
    CARRIES,
    /** Rows that an earlier chunk had. */
    REPEATED_ROWS
  }

  /**
   * What can be told of a chunk without looking at its rows.
   *
   * @param ripeMicros the chunk may go once the log's horizon is beyond this
   * @param latestMicros no row's time is later
   */
  record Label(long ripeMicros, long latestMicros, Content content) {
    static final int BYTES = 2 * Long.BYTES + 1;
    static final Label PLAIN = new Label(0, 0, Content.ROWS);
    static final Label CARRIES = new Label(0, 0, Content.CARRIES);

    private static final List<Content> CONTENTS = List.of(Content.values());

    /** Returns that of a base's rows, which all lie before a horizon. */
    static Label before(long horizon) {
      return new Label(horizon, horizon, Content.ROWS);
    }

    static Label read(ByteBuffer in) {
      return new Label(in.getLong(), in.getLong(), CONTENTS.get(in.get()));
    }

    boolean hasCarries() {
      return content == Content.CARRIES;
    }

    Label repeated() {
      return new Label(ripeMicros, latestMicros, Content.REPEATED_ROWS);
    }

    void write(ByteBuffer out) {
      out.putLong(ripeMicros).putLong(latestMicros).put((byte) CONTENTS.indexOf(content));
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
      var _ = add(strings, label, 0);
    }

    /** Does the same, and returns what those make of a {@linkplain ChunkLog#token token}. */
    long add(StringList strings, Label label, long tokenBefore) {
      long token = tokenBefore;
      for (int from = 0, to; from < strings.used; from = to) {
        to = strings.used - from <= CHUNK_BYTES ? strings.used : from;
        while (to < strings.used && to - from < CHUNK_BYTES) {
          to = strings.skip(to);
        }
        addChunk(strings.data, from, to, label);
        token = tokenAfter(token, label, strings.data, from, to);
      }
      return token;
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
      return page.label();
    }

    void dropFirst() {
      put(name, first++, null);
    }
  }

  /** Some chunks that have been read, and their strings. */
  static final class Page {
    private final BytesVector chunks = new BytesVector();
    final BytesVector strings = new BytesVector();
    private long latest;

    void clear() {
      chunks.clear();
      strings.clear();
    }

    int bytes() {
      return chunks.used;
    }

    /** Returns the address of a copy of its only chunk. */
    long copyTo(LeaderMemory memory) {
      long address = memory.allocate(NativeWords.padded(bytes()));
      NativeWords.store(chunks.data, chunks.starts[0], bytes(), address);
      return address;
    }

    /** Reads such a copy, in place of all other chunks. */
    Label load(long address, int bytes) {
      clear();
      chunks.reserveBytes(bytes);
      Native.load(address, chunks.data, 0, bytes);
      chunks.addWritten(bytes);
      return label();
    }

    /** Returns that of the chunk that was read last. */
    private Label label() {
      return Label.read(ByteBuffer.wrap(chunks.data, chunks.starts[chunks.size - 1], Label.BYTES));
    }

    /** Returns what its only chunk makes of a token. */
    long tokenAfter(long token) {
      int start = chunks.starts[0];
      return Chunks.tokenAfter(token, label(), chunks.data, start + Label.BYTES, start + bytes());
    }

    /** Adds the strings of the chunk that was read last. */
    void accept() {
      int start = chunks.starts[chunks.size - 1];
      int end = start + chunks.lengths[chunks.size - 1];
      StringList.split(chunks.data, start + Label.BYTES, end, strings);
      latest = label().latestMicros;
    }

    /** Returns the rows from a time on, if the strings are one chunk's {@link PackedRows}. */
    BytesVector rows(Shape shape, long fromMicros) {
      return PackedRows.unpack(shape.partition, strings, latest, fromMicros);
    }

    void dealRows(Shape shape, long fromMicros, PackedRows.Places places) {
      PackedRows.unpack(shape.partition, strings, latest, fromMicros, places);
    }
  }

  Chunks(TableId table) {
    this.table = table;
  }

  /** Turns to a shard. One that is only read has no writer. */
  void open(ShardReader from, @Nullable ShardWriter to) {
    reader = from;
    writer = to;
    puts.clear();
  }

  void get(byte name, long number, BytesVector into) {
    gets.clear();
    addKey(gets.keys, name, number);
    requireNonNull(reader).get(table, gets.keys, into);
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
      requireNonNull(writer).put(table, puts.keys, puts.values);
      puts.clear();
    }
  }

  private static long tokenAfter(long token, Label label, byte[] data, int from, int to) {
    return label.content == Content.REPEATED_ROWS
        ? token
        : 0x9e3779b97f4a7c15L * Long.rotateLeft(token, 29)
            + label.latestMicros
            + Hashing.hash(data, from, to - from);
  }

  private static void addKey(BytesVector keys, byte name, long number) {
    keys.reserveBytes(1 + Varints.MAX_BYTES);
    keys.data[keys.used] = name;
    keys.addWritten(Varints.write(keys.data, keys.used + 1, number) - keys.used);
  }
}
