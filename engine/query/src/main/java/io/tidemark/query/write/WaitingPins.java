package io.tidemark.query.write;

import io.tidemark.query.WriteResult;
import io.tidemark.query.WriteTarget;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.storage.TableId;
import io.tidemark.types.RelationId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Keeps large writes from beginning while a pin waits for those that are under way. A pin needs an
 * epoch in which no table is locked, and writes that overlap would never leave one.
 */
public final class WaitingPins {
  /** How often a gateway repeats its {@link #request} while the pin waits. */
  public static final Duration REPEAT = Duration.ofSeconds(1);

  private static final long VALID_MICROS = TimeUnit.MICROSECONDS.convert(REPEAT.multipliedBy(3));

  /** Relation 0 is no relation of any catalog. The one entry has the time of the last request. */
  private static final TableId TABLE = new TableId(new RelationId(0), 2, false);

  private static final byte[] KEY = {0};

  private WaitingPins() {}

  public static byte[] request() {
    return RequestKind.PIN_WAITS.begin().toBytes();
  }

  static WriteResult note(WriteTarget target) {
    new Entries(target.shard(), TABLE)
        .put(KEY, ByteBuffer.allocate(Long.BYTES).putLong(target.timeMicros()).array());
    return WriteResult.done(0);
  }

  static boolean exist(WriteTarget target) {
    byte[] noted = new Entries(target.shard(), TABLE).get(KEY);
    return noted != null
        && Math.abs(target.timeMicros() - ByteBuffer.wrap(noted).getLong()) < VALID_MICROS;
  }
}
