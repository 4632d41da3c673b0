package io.tidemark.dataflow.upsert;

import io.tidemark.plan.source.ChangePosition;
import io.tidemark.types.codec.Varints;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The fingerprints of the changes that a key had before its latest. It forgets the oldest, and
 * knows up to which time it has. See journal/repeated-changes.md for the sizes.
 */
final class ChangeHistory {
  private static final int LEAST = 16;
  private static final int MOST = 256;

  /** Twice the time after which Kafka Connect stores a connector's position by default. */
  private static final long RECENT_MICROS = TimeUnit.MINUTES.toMicros(2);

  /** What else the key remembers. Each is stored in the bit of its ordinal. */
  enum Fact {
    /** A change has come since the latest that may be new and may be a repeat. */
    IN_DOUBT,
    /** The last record was a delete without a position, which may have been a repeat. */
    ENDS_IN_TOMBSTONE,
    /** Such a delete has taken the row's values, and a replay is bringing them back. */
    REFILLS,
    /** No tombstone came before the entries. Release 0.4.0 did not note that. */
    BEGINS_BEFORE_TOMBSTONES,
    /** A delete with a position has had a tombstone, which has no entry. */
    HAS_UNLISTED_TOMBSTONES,
    /** The number of unwatched entries is stored. Release 0.4.0 had none but those. */
    COUNTS_UNWATCHED,
    /** Debezium has read the latest change at a later tick of its clock than the entries. */
    LATEST_HAS_OWN_TICK,
    /** The number of rows is stored. */
    COUNTS_ROWS;

    @SuppressWarnings("EnumOrdinal")
    private int bit() {
      return 1 << ordinal();
    }
  }

  private record Entry(long micros, long fingerprint) {
    boolean isOfNeighbour() {
      return fingerprint == ChangePosition.NO_FINGERPRINT;
    }
  }

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long forgottenMicros = -1;

  private int facts;

  /** So many entries from the oldest on, also future ones, may follow a tombstone of 0.4.0. */
  private int unwatched;

  /** The key's count by {@link SharedKeys}. */
  int rows;

  /** Whether a counted key has had a tombstone since its last change, or that change's repeat. */
  boolean hasHadTombstone;

  /** Decodes what {@link #toBytes} made. No bytes are no history. */
  ChangeHistory(byte[] bytes) {
    if (bytes.length == 0) {
      set(Fact.BEGINS_BEFORE_TOMBSTONES, true);
      return;
    }
    ByteBuffer in = ByteBuffer.wrap(bytes);
    facts = bytes[0];
    forgottenMicros = Varints.read(bytes, 1);
    long micros = forgottenMicros;
    int at = Varints.skip(bytes, 1);
    if (is(Fact.COUNTS_UNWATCHED)) {
      unwatched = (int) Varints.read(bytes, at);
      at = Varints.skip(bytes, at);
    }
    if (is(Fact.COUNTS_ROWS)) {
      long counted = Varints.read(bytes, at);
      rows = (int) (counted >> 1);
      hasHadTombstone = (counted & 1) != 0;
      at = Varints.skip(bytes, at);
    }
    for (; at < bytes.length; at += Long.BYTES) {
      micros += Varints.read(bytes, at);
      at = Varints.skip(bytes, at);
      entries.add(new Entry(micros, in.getLong(at)));
    }
    if (!is(Fact.COUNTS_UNWATCHED)) {
      // The key's latest change and its next have no entries yet.
      unwatched = entries.size() + 2;
    }
  }

  byte[] toBytes() {
    byte[] bytes = new byte[(2 + entries.size()) * (Varints.MAX_BYTES + Long.BYTES)];
    ByteBuffer out = ByteBuffer.wrap(bytes);
    set(Fact.COUNTS_ROWS, rows > 0);
    bytes[0] = (byte) (facts | Fact.COUNTS_UNWATCHED.bit());
    int at = Varints.write(bytes, 1, forgottenMicros);
    at = Varints.write(bytes, at, unwatched);
    at = rows > 0 ? Varints.write(bytes, at, 2L * rows + (hasHadTombstone ? 1 : 0)) : at;
    long micros = forgottenMicros;
    for (Entry entry : entries) {
      at = Varints.write(bytes, at, entry.micros - micros);
      out.putLong(at, entry.fingerprint);
      at += Long.BYTES;
      micros = entry.micros;
    }
    return Arrays.copyOf(bytes, at);
  }

  boolean is(Fact fact) {
    return (facts & fact.bit()) != 0;
  }

  void set(Fact fact, boolean holds) {
    facts = holds ? facts | fact.bit() : facts & ~fact.bit();
  }

  boolean has(ChangePosition change) {
    for (Entry entry : entries) {
      if (entry.fingerprint == change.fingerprint()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a record without a position came right after a change. */
  boolean hasTombstoneAfter(ChangePosition change) {
    return hasInTurn(change.fingerprint(), ChangePosition.NO_FINGERPRINT);
  }

  boolean mayHaveTombstoneBefore(ChangePosition change) {
    boolean isFirst = !has(change) || entries.element().fingerprint == change.fingerprint();
    return is(Fact.HAS_UNLISTED_TOMBSTONES)
        || (isFirst && !is(Fact.BEGINS_BEFORE_TOMBSTONES))
        || entries.stream()
            .limit(unwatched)
            .anyMatch(each -> each.fingerprint == change.fingerprint())
        || hasInTurn(ChangePosition.NO_FINGERPRINT, change.fingerprint());
  }

  private boolean hasInTurn(long first, long second) {
    boolean followsFirst = false;
    for (Entry entry : entries) {
      if (followsFirst && entry.fingerprint == second) {
        return true;
      }
      followsFirst = entry.fingerprint == first;
    }
    return false;
  }

  /** Takes the newest entry back, and returns its fingerprint. */
  long removeNewest() {
    return entries.removeLast().fingerprint;
  }

  boolean hasTimeOf(ChangePosition change) {
    return change.micros() > 0 && entries.stream().anyMatch(each -> each.micros == change.micros());
  }

  /** Notes that the key had records before its first change, which left no fingerprints. */
  void beginAfterUnknown(ChangePosition first) {
    forgottenMicros = Math.max(forgottenMicros, first.micros());
    add(first.ofNeighbour());
  }

  boolean mayHaveForgotten(ChangePosition change) {
    return change.micros() <= forgottenMicros;
  }

  void add(ChangePosition change) {
    long micros = change.micros();
    entries.add(new Entry(micros, change.fingerprint()));
    while (entries.size() > MOST
        || (entries.size() > LEAST && entries.element().micros < micros - RECENT_MICROS)) {
      forgetOldest();
    }
  }

  void forgetAll() {
    while (!entries.isEmpty()) {
      forgetOldest();
    }
  }

  private void forgetOldest() {
    Entry oldest = entries.remove();
    unwatched = Math.max(0, unwatched - 1);
    forgottenMicros = Math.max(forgottenMicros, oldest.micros);
    if (oldest.isOfNeighbour()) {
      set(Fact.BEGINS_BEFORE_TOMBSTONES, false);
    }
  }
}
