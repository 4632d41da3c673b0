package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What a logged window stores in one shard: a header, and two queues of numbered chunks.
 *
 * <p>The <i>log</i> has the rows whose results have been given, in no order. It has each one that
 * can still matter exactly once, and some others. The other queue has the input that <i>waits</i>,
 * with its weights. One object serves one shard after another.
 *
 * <pre>
 * chunk: the time at which it is ripe, or LASTING | strings
 * </pre>
 */
final class ChunkLog {
  /** Marks a chunk whose rows no near watermark makes useless, such as the last of each key. */
  static final long LASTING = Long.MIN_VALUE;

  private static final int CHUNK_BYTES = 16 << 10;
  private static final int CHUNK_HEAD_BYTES = Long.BYTES;
  private static final int HEADER_WORDS = 11;
  private static final byte HEADER = 0;
  private static final byte LOGGED = 1;
  private static final byte WAITING = 2;

  /** Where a shard's rows are. Input waits while they are on their way. */
  enum Home {
    LOG,
    TO_TREES,
    TREES,
    TO_LOG
  }

  Home home = Home.LOG;

  /** A hash of all rows that were ever given, which tells whether an index goes with this log. */
  long token;

  long first;
  long end;
  long lastingRows;
  long otherRows;
  private long firstWaiting;
  private long endOfWaiting;
  boolean treesAreBehind;

  /** When the shard last chose its home, and how long it was to stay in the trees. */
  long movedMicros;

  long stayMicros;

  /** How far the trees have been emptied. */
  byte[] cursor = {};

  private final TableId table;
  private final Records gets = new Records();
  private final Records puts = new Records();
  private final StringList waiting = new StringList();
  private byte[] stored = {};
  private ShardWriter state;

  @SuppressWarnings("NullAway.Init") // No method is called before open.
  ChunkLog(TableId table) {
    this.table = table;
  }

  /** Turns to a shard, and returns whether anything is stored there. */
  boolean open(ShardWriter shard) {
    state = shard;
    puts.clear();
    gets.clear();
    addKey(gets.keys, HEADER, 0);
    state.get(table, gets.keys, gets.values);
    stored = gets.values.isNull(0) ? new byte[0] : gets.values.bytes(0);
    ByteBuffer header =
        ByteBuffer.wrap(stored.length > 0 ? stored : new byte[HEADER_WORDS * Long.BYTES]);
    home = Home.values()[(int) header.getLong()];
    token = header.getLong();
    first = header.getLong();
    end = header.getLong();
    lastingRows = header.getLong();
    otherRows = header.getLong();
    firstWaiting = header.getLong();
    endOfWaiting = header.getLong();
    treesAreBehind = header.getLong() != 0;
    movedMicros = header.getLong();
    stayMicros = header.getLong();
    cursor = Arrays.copyOfRange(header.array(), header.position(), header.limit());
    return stored.length > 0;
  }

  /** Returns whether nothing need be stored. */
  boolean isEmpty() {
    return home == Home.LOG && first == end && !hasWaiting();
  }

  /** Stores the turn's changes. */
  void close() {
    byte[] header = isEmpty() ? new byte[0] : header();
    if (!Arrays.equals(header, stored)) {
      addKey(puts.keys, HEADER, 0);
      if (isEmpty()) {
        puts.values.addNull();
      } else {
        puts.values.add(header);
      }
    }
    flush();
  }

  private byte[] header() {
    return ByteBuffer.allocate(HEADER_WORDS * Long.BYTES + cursor.length)
        .putLong(Arrays.asList(Home.values()).indexOf(home))
        .putLong(token)
        .putLong(first)
        .putLong(end)
        .putLong(lastingRows)
        .putLong(otherRows)
        .putLong(firstWaiting)
        .putLong(endOfWaiting)
        .putLong(treesAreBehind ? 1 : 0)
        .putLong(movedMicros)
        .putLong(stayMicros)
        .put(cursor)
        .array();
  }

  private void flush() {
    if (puts.size() > 0) {
      state.put(table, puts.keys, puts.values);
      puts.clear();
    }
  }

  private static void addKey(BytesVector keys, byte kind, long number) {
    keys.reserveBytes(1 + Varints.MAX_BYTES);
    keys.data[keys.used] = kind;
    keys.addWritten(Varints.write(keys.data, keys.used + 1, number) - keys.used);
  }

  /** Logs rows that are new to the log, and so changes the token. */
  void add(StringList rows, long ripeMicros) {
    token =
        0x9e3779b97f4a7c15L * Long.rotateLeft(token, 29) + Hashing.hash(rows.data, 0, rows.used);
    addAgain(rows, Math.max(ripeMicros, LASTING + 1));
  }

  /** Logs rows of chunks that have been dropped. */
  void addAgain(StringList rows, long ripeMicros) {
    for (int from = 0, to; from < rows.used; from = to) {
      to = rows.used - from <= CHUNK_BYTES ? rows.used : from;
      while (to < rows.used && to - from < CHUNK_BYTES) {
        to = rows.skip(to);
      }
      put(LOGGED, end++, rows.data, from, to, ripeMicros);
    }
    count(ripeMicros, rows.count);
  }

  private void count(long ripeMicros, long rows) {
    lastingRows += ripeMicros == LASTING ? rows : 0;
    otherRows += ripeMicros == LASTING ? 0 : rows;
  }

  private void put(byte kind, long number, byte[] data, int from, int to, long ripe) {
    addKey(puts.keys, kind, number);
    BytesVector values = puts.values;
    values.reserveBytes(CHUNK_HEAD_BYTES);
    ByteBuffer.wrap(values.data, values.used, CHUNK_HEAD_BYTES).putLong(ripe);
    values.addWritten(values.append(CHUNK_HEAD_BYTES, data, from, to - from));
    if (values.used > ShardWriter.PAGE_BYTES / 8) {
      flush();
    }
  }

  /** Some chunks that have been read, and their strings. */
  static final class Page {
    private final BytesVector chunks = new BytesVector();
    final BytesVector strings = new BytesVector();
    private int stringsBefore;

    void clear() {
      chunks.clear();
      strings.clear();
    }

    boolean isFull() {
      return strings.size >= 2048 || chunks.used >= 8 * CHUNK_BYTES;
    }

    /** Returns when the chunk that was read last is ripe. */
    long ripeMicros() {
      return ByteBuffer.wrap(chunks.data).getLong(chunks.starts[chunks.size - 1]);
    }

    /** Adds the strings of the chunk that was read last. */
    void accept() {
      int start = chunks.starts[chunks.size - 1];
      stringsBefore = strings.size;
      StringList.split(
          chunks.data, start + CHUNK_HEAD_BYTES, start + chunks.lengths[chunks.size - 1], strings);
    }
  }

  /** Reads a chunk of the log into a page, which has yet to accept it. */
  void read(long number, Page page) {
    read(LOGGED, number, page);
  }

  private void read(byte kind, long number, Page page) {
    // A chunk of this turn may not have been stored yet, but deletions can wait.
    if (puts.values.used > 0) {
      flush();
    }
    gets.clear();
    addKey(gets.keys, kind, number);
    state.get(table, gets.keys, page.chunks);
    if (page.chunks.isNull(page.chunks.size - 1)) {
      throw new InvariantViolation("%s lacks chunk %d".formatted(table, number));
    }
  }

  /** Deletes the first chunk, which a page has just accepted. */
  void dropFirst(Page page) {
    count(page.ripeMicros(), page.stringsBefore - page.strings.size);
    delete(LOGGED, first++);
  }

  private void delete(byte kind, long number) {
    addKey(puts.keys, kind, number);
    puts.values.addNull();
  }

  boolean hasWaiting() {
    return firstWaiting < endOfWaiting;
  }

  /** Has some rows wait, with their weights. */
  void addWaiting(Records input, int[] rows, int count) {
    waiting.clear();
    for (int i = 0; i < count; i++) {
      waiting.add(input.keys, rows[i]);
      waiting.add(input.values, rows[i]);
      if (waiting.used >= CHUNK_BYTES || i == count - 1) {
        put(WAITING, endOfWaiting++, waiting.data, 0, waiting.used, 0);
        waiting.clear();
      }
    }
  }

  /** Removes the first rows that wait, about so many bytes of them. They last as the page does. */
  Records takeWaiting(Page page, long bytes) {
    page.clear();
    do {
      read(WAITING, firstWaiting, page);
      page.accept();
      delete(WAITING, firstWaiting++);
    } while (hasWaiting() && page.chunks.used < bytes);
    int[] rows = new int[page.strings.size / 2];
    Records taken = new Records();
    Arrays.setAll(rows, row -> 2 * row);
    taken.keys.select(page.strings, rows, rows.length);
    Arrays.setAll(rows, row -> 2 * row + 1);
    taken.values.select(page.strings, rows, rows.length);
    return taken;
  }
}
