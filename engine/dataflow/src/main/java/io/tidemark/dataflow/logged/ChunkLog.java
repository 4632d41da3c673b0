package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.logged.Chunks.Label;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * What a logged window stores in one shard: a header, which the fields here are, and four queues of
 * {@link Chunks}. One object serves one shard after another.
 *
 * <p>Of the rows whose results have been given, those from the {@link #horizon} on are in the
 * {@link #recent} chunks, as they came. Any earlier ones there do not count. The {@link #base} has
 * what still matters of the time before, such as the last row of each partition.
 */
final class ChunkLog {
  static final long NO_ROUND = -1;

  private static final byte HEADER = 0;
  private static final int HEADER_BYTES =
      2 + 11 * Long.BYTES + Label.BYTES + 4 * Chunks.Queue.BYTES;
  private static final List<Home> HOMES = List.of(Home.values());

  /** Where a shard's rows are. While they are on their way, input waits unless an index is left. */
  enum Home {
    LOG,
    TO_TREES,
    TREES,
    TO_LOG
  }

  Home home = Home.LOG;

  /** A hash of all rows that were ever given, which tells whether an index goes with this log. */
  long token;

  /** About how many partitions an index of it has. */
  long keys;

  long horizon;
  final Chunks.Queue recent;

  /** That of the first recent chunk, if there is one. */
  Label firstLabel = Label.PLAIN;

  /** When all recent chunks are ripe. */
  long lastRipeMicros;

  Chunks.Queue base;
  long baseRows;

  /** During a {@linkplain LogCleaner round} the base to be, and otherwise chunks to delete. */
  Chunks.Queue spare;

  long spareRows;

  /** The hash up to which the round has come, and the horizon that it leads to. */
  long roundHash;

  long roundHorizon;
  long rowsSinceRound;

  /** The input whose results are owed, as each row and then its weight. */
  private final Chunks.Queue waiting;

  boolean treesAreBehind;

  /** When the shard last chose its home, and how long it was to stay in the trees. */
  long movedMicros;

  long stayMicros;

  /** How far a move has come. */
  byte[] cursor = {};

  private final Chunks chunks;
  private final BytesVector stored = new BytesVector();
  private final StringList pairs = new StringList();

  ChunkLog(TableId table) {
    chunks = new Chunks(table);
    recent = chunks.new Queue();
    base = chunks.new Queue();
    spare = chunks.new Queue();
    waiting = chunks.new Queue();
  }

  /** Turns to a shard, and returns whether anything is stored there. */
  boolean open(ShardWriter shard) {
    chunks.open(shard, shard);
    return readHeader();
  }

  /** Does the same for one that is not to be changed. */
  boolean read(ShardReader shard) {
    chunks.open(shard, null);
    return readHeader();
  }

  private boolean readHeader() {
    stored.clear();
    chunks.get(HEADER, 0, stored);
    boolean exists = !stored.isNull(0);
    ByteBuffer in = ByteBuffer.wrap(exists ? stored.bytes(0) : new byte[HEADER_BYTES]);
    token = in.getLong();
    horizon = in.getLong() ^ Long.MIN_VALUE;
    lastRipeMicros = in.getLong() ^ Long.MIN_VALUE;
    rowsSinceRound = in.getLong();
    roundHash = in.getLong() + NO_ROUND;
    roundHorizon = in.getLong();
    keys = in.getLong();
    baseRows = in.getLong();
    spareRows = in.getLong();
    movedMicros = in.getLong();
    stayMicros = in.getLong();
    firstLabel = Label.read(in);
    recent.load(in, 1);
    base.load(in, 2);
    spare.load(in, 3);
    waiting.load(in, 4);
    home = HOMES.get(in.get());
    treesAreBehind = in.get() != 0;
    cursor = Arrays.copyOfRange(in.array(), in.position(), in.limit());
    return exists;
  }

  /** Zeros stand for a shard without rows. */
  private byte[] header() {
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + cursor.length);
    out.putLong(token).putLong(horizon ^ Long.MIN_VALUE).putLong(lastRipeMicros ^ Long.MIN_VALUE);
    out.putLong(rowsSinceRound).putLong(roundHash - NO_ROUND).putLong(roundHorizon);
    out.putLong(keys).putLong(baseRows).putLong(spareRows);
    out.putLong(movedMicros).putLong(stayMicros);
    firstLabel.write(out);
    recent.save(out);
    base.save(out);
    spare.save(out);
    waiting.save(out);
    out.put((byte) HOMES.indexOf(home)).put((byte) (treesAreBehind ? 1 : 0));
    return out.put(cursor).array();
  }

  boolean hasChunks() {
    return !(recent.isEmpty() && base.isEmpty() && spare.isEmpty());
  }

  /** Returns whether nothing need be stored. */
  boolean isEmpty() {
    return home == Home.LOG && !hasChunks() && !hasWaiting();
  }

  /** Stores the turn's changes. */
  void close() {
    byte[] header = isEmpty() ? null : header();
    if (!Arrays.equals(header, stored.isNull(0) ? null : stored.bytes(0))) {
      chunks.put(HEADER, 0, header);
    }
    chunks.flush();
  }

  /** Adds strings that are new to the log to the base. */
  void addBase(StringList strings, Label label) {
    token = base.add(strings, label, token);
    rowsSinceRound += strings.count;
    baseRows += strings.count;
  }

  void addRecent(StringList rows, Label label) {
    if (rows.count > 0) {
      firstLabel = recent.isEmpty() ? label : firstLabel;
      lastRipeMicros = Math.max(lastRipeMicros, label.ripeMicros());
      token = recent.add(rows, label, token);
      rowsSinceRound += label.content() == Chunks.Content.ROWS ? rows.count : 0;
    }
  }

  /** Deletes the first recent chunk, and uses a page to look at the next. */
  void dropRecent(Chunks.Page page) {
    recent.dropFirst();
    page.clear();
    firstLabel = recent.isEmpty() ? Label.PLAIN : recent.read(recent.first, page);
  }

  /** Makes the spare chunks the base. */
  void endRound() {
    Chunks.Queue old = base;
    base = spare;
    spare = old;
    baseRows = spareRows;
    horizon = Math.max(horizon, roundHorizon);
    roundHash = NO_ROUND;
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** Has some rows wait, with their weights. */
  void addWaiting(Records input, int[] rows) {
    pairs.clear();
    for (int i = 0; i < rows.length; i++) {
      pairs.add(input.keys, rows[i]);
      pairs.add(input.values, rows[i]);
      if (pairs.used >= Chunks.CHUNK_BYTES || i == rows.length - 1) {
        waiting.addChunk(pairs.data, 0, pairs.used, Label.PLAIN);
        pairs.clear();
      }
    }
  }

  /** Removes the first rows that wait, about so many bytes of them. They last as the page does. */
  Records takeWaiting(Chunks.Page page, long bytes) {
    page.clear();
    do {
      waiting.read(waiting.first, page);
      page.accept();
      waiting.dropFirst();
    } while (hasWaiting() && page.bytes() < bytes);
    int[] rows = new int[page.strings.size / 2];
    Records taken = new Records();
    Arrays.setAll(rows, row -> 2 * row);
    taken.keys.select(page.strings, rows, rows.length);
    Arrays.setAll(rows, row -> 2 * row + 1);
    taken.values.select(page.strings, rows, rows.length);
    return taken;
  }
}
