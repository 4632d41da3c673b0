package io.tidemark.dataflow.lane;

import io.tidemark.plan.ChangePosition;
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

  private record Entry(long micros, long fingerprint) {}

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long forgottenMicros = -1;

  /** Whether a change has come since the latest that may be new and may be a repeat. */
  boolean inDoubt;

  /** Decodes what {@link #toBytes} made. No bytes are no history. */
  ChangeHistory(byte[] bytes) {
    if (bytes.length == 0) {
      return;
    }
    ByteBuffer in = ByteBuffer.wrap(bytes);
    inDoubt = bytes[0] != 0;
    forgottenMicros = Varints.read(bytes, 1);
    long micros = forgottenMicros;
    for (int at = Varints.skip(bytes, 1); at < bytes.length; at += Long.BYTES) {
      micros += Varints.read(bytes, at);
      at = Varints.skip(bytes, at);
      entries.add(new Entry(micros, in.getLong(at)));
    }
  }

  byte[] toBytes() {
    byte[] bytes = new byte[(1 + entries.size()) * (Varints.MAX_BYTES + Long.BYTES)];
    ByteBuffer out = ByteBuffer.wrap(bytes);
    bytes[0] = (byte) (inDoubt ? 1 : 0);
    int at = Varints.write(bytes, 1, forgottenMicros);
    long micros = forgottenMicros;
    for (Entry entry : entries) {
      at = Varints.write(bytes, at, entry.micros - micros);
      out.putLong(at, entry.fingerprint);
      at += Long.BYTES;
      micros = entry.micros;
    }
    return Arrays.copyOf(bytes, at);
  }

  boolean has(ChangePosition change) {
    for (Entry entry : entries) {
      if (entry.fingerprint == change.fingerprint()) {
        return true;
      }
    }
    return false;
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
    forgottenMicros = Math.max(forgottenMicros, entries.remove().micros);
  }
}
