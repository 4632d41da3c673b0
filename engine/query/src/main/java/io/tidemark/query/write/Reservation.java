package io.tidemark.query.write;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.WriteResult;
import io.tidemark.query.WriteTarget;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.types.RelationId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Makes others' writes to a table wait while a long UPDATE or DELETE finds its rows again after a
 * conflict. On a busy table it would otherwise conflict each time. A reservation lapses if its
 * gateway falls silent, which can only cause another conflict.
 */
public final class Reservation {
  /** How often the holder sends its {@link Holder#renewal}. */
  public static final Duration RENEW = Duration.ofSeconds(1);

  static final long NO_HOLDER = 0;

  private static final long VALID_MICROS = TimeUnit.MICROSECONDS.convert(RENEW.multipliedBy(5));

  /** The entry has the holder's token, and the time of its last request. */
  private static final byte[] KEY = {4};

  private final Entries entries;
  private final long timeMicros;

  /**
   * Makes the requests of one who reserves a table.
   *
   * @param token a positive number that no other holder has
   */
  public record Holder(Relation.Table table, long token) {
    /** Returns the request that waits as a write would, and then reserves the table. */
    public byte[] reserve() {
      return sign(
          WritePreconditions.of(table, Long.MAX_VALUE).begin(RequestKind.RESERVE).toBytes());
    }

    public byte[] renewal() {
      return extension(true);
    }

    public byte[] release() {
      return extension(false);
    }

    /** Returns a request as the holder's. If it commits, that ends the reservation. */
    public byte[] sign(byte[] request) {
      byte[] start = RequestKind.AS_HOLDER.begin().writeLong(token).toBytes();
      return ByteBuffer.allocate(start.length + request.length).put(start).put(request).array();
    }

    private byte[] extension(boolean goesOn) {
      WireWriter out = RequestKind.EXTEND_RESERVATION.begin();
      return sign(out.writeLong(table.id().value()).writeBoolean(goesOn).toBytes());
    }
  }

  Reservation(WriteTarget target, RelationId table) {
    entries = WriteHistory.entriesOf(target, table);
    timeMicros = target.timeMicros();
  }

  /** Runs a renewal or a release. One that comes after the end does nothing. */
  static WriteResult extend(WriteTarget target, long holder, WireReader in) {
    RelationId table = new RelationId(in.readInt());
    if (target.catalog().find(table).isPresent()) {
      Reservation reservation = new Reservation(target, table);
      if (!in.readBoolean()) {
        reservation.giveBack(holder);
      } else if (reservation.holder() == holder) {
        reservation.take(holder);
      }
    }
    return WriteResult.done(0);
  }

  boolean keepsOut(long writer) {
    long holder = holder();
    return holder != NO_HOLDER && holder != writer;
  }

  void take(long holder) {
    entries.put(KEY, new WireWriter().writeLong(holder).writeLong(timeMicros).toBytes());
  }

  void giveBack(long holder) {
    if (holder() == holder) {
      entries.put(KEY, null);
    }
  }

  private long holder() {
    byte[] stored = entries.get(KEY);
    if (stored == null) {
      return NO_HOLDER;
    }
    WireReader in = new WireReader(stored);
    long holder = in.readLong();
    return Math.abs(timeMicros - in.readLong()) < VALID_MICROS ? holder : NO_HOLDER;
  }
}
