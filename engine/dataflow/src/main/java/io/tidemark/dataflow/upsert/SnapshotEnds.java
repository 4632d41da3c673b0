package io.tidemark.dataflow.upsert;

import static io.tidemark.plan.source.ChangePosition.NO_SNAPSHOT;
import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one shard of an upsert source knows of Debezium's snapshots: where the latest of each table
 * has ended, and how far the rows have been checked against that. An object lasts for one turn.
 */
final class SnapshotEnds {
  private static final byte[] HEADER = {};
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES + 1;

  /** The record with the last row that a snapshot has of one table. */
  record End(long millis, ChangePosition position) {
    /**
     * Returns whether a key's last record came before this one, and is not of its snapshot. A
     * broker's clock or a retry can misdate records, so Debezium's own times must agree.
     */
    boolean omits(long keyMillis, ChangePosition last) {
      return keyMillis < millis
          && last.snapshot() != position.snapshot()
          && (position.readMicros() <= 0 || last.readMicros() < position.readMicros())
          && !(last.isOfSnapshot() && last.micros() == position.micros());
    }
  }

  private final TableId rows;
  private final TableId table;
  private final ShardWriter state;
  private final Map<Integer, Optional<End>> byTable = new HashMap<>();
  private final byte @Nullable [] stored;

  private long latestEndMillis = Long.MIN_VALUE;

  // These two spare a first snapshot its sweep.
  private int firstSnapshot = NO_SNAPSHOT;
  private long earliestOtherMillis = Long.MIN_VALUE;

  /** The key after which the sweep goes on. It is empty at the start, and null without a sweep. */
  byte @Nullable [] sweptKey;

  SnapshotEnds(TableId rows, ShardWriter state) {
    this.rows = rows;
    this.state = state;
    table = ViewGraph.sweepTable(rows);
    stored = get(HEADER);
    if (stored == null) {
      return;
    }
    ByteBuffer in = ByteBuffer.wrap(stored);
    latestEndMillis = in.getLong();
    earliestOtherMillis = in.getLong();
    firstSnapshot = in.getInt();
    sweptKey = in.get() == 0 ? null : Arrays.copyOfRange(stored, HEADER_BYTES, stored.length);
  }

  /** Takes events before they are stored. */
  void noteTimes(UpsertEvents events) {
    if (stored == null && snapshotOf(events, 0) != NO_SNAPSHOT && !hasRows()) {
      earliestOtherMillis = Long.MAX_VALUE;
    }
    for (int row = 0; row < events.size(); row++) {
      if (events.millis(row) < earliestOtherMillis) {
        int snapshot = snapshotOf(events, row);
        firstSnapshot = firstSnapshot == NO_SNAPSHOT ? snapshot : firstSnapshot;
        if (snapshot == NO_SNAPSHOT || snapshot != firstSnapshot) {
          earliestOtherMillis = events.millis(row);
        }
      }
    }
  }

  private static int snapshotOf(UpsertEvents events, int row) {
    RecordNote note = events.note(row);
    ChangePosition position = note == null ? null : note.position();
    return position == null ? NO_SNAPSHOT : position.snapshot();
  }

  private boolean hasRows() {
    Records any = new Records();
    var _ = state.scanPage(rows, KeyRange.ALL, null, 1, any.keys, any.values);
    return any.size() > 0;
  }

  /**
   * Takes a snapshot's last record, and begins a sweep unless all rows here are of that or later.
   */
  void add(long millis, byte[] note) {
    ChangePosition position = requireNonNull(RecordNote.read(note, 0).position());
    if (of(position.table()).filter(end -> end.millis > millis).isPresent()) {
      return;
    }
    byte[] end = ByteBuffer.allocate(Long.BYTES + note.length).putLong(millis).put(note).array();
    // What releases up to 0.6.0 stored knows its table only by its log.
    for (int name : new int[] {position.table(), position.log()}) {
      byTable.put(name, Optional.of(new End(millis, position)));
      put(keyOf(name), end);
    }
    latestEndMillis = Math.max(latestEndMillis, millis);
    if (earliestOtherMillis < millis
        || (firstSnapshot != NO_SNAPSHOT && firstSnapshot != position.snapshot())) {
      sweptKey = new byte[0];
    }
  }

  /** Returns whether any snapshot has ended after a record's time. */
  boolean mayFollow(long millis) {
    return millis < latestEndMillis;
  }

  Optional<End> of(int tableHash) {
    return byTable.computeIfAbsent(
        tableHash,
        _ ->
            Optional.ofNullable(get(keyOf(tableHash)))
                .map(end ->
                    new End(
                        ByteBuffer.wrap(end).getLong(),
                        requireNonNull(RecordNote.read(end, Long.BYTES).position()))));
  }

  void save() {
    if (firstSnapshot == NO_SNAPSHOT && latestEndMillis == Long.MIN_VALUE) {
      return;
    }
    byte[] swept = sweptKey == null ? new byte[0] : sweptKey;
    byte[] header =
        ByteBuffer.allocate(HEADER_BYTES + swept.length)
            .putLong(latestEndMillis)
            .putLong(earliestOtherMillis)
            .putInt(firstSnapshot)
            .put((byte) (sweptKey == null ? 0 : 1))
            .put(swept)
            .array();
    if (!Arrays.equals(header, stored)) {
      put(HEADER, header);
    }
  }

  private static byte[] keyOf(int tableHash) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(tableHash).array();
  }

  private byte @Nullable [] get(byte[] key) {
    BytesVector value = new BytesVector();
    state.get(table, vectorOf(key), value);
    return value.isNull(0) ? null : value.bytes(0);
  }

  private void put(byte[] key, byte[] value) {
    state.put(table, vectorOf(key), vectorOf(value));
  }

  private static BytesVector vectorOf(byte[] bytes) {
    BytesVector vector = new BytesVector();
    vector.add(bytes);
    return vector;
  }
}
