package io.tidemark.gateway.execution;

import io.tidemark.gateway.planning.SessionCall.Kind;
import io.tidemark.gateway.session.Session;
import io.tidemark.router.LockTimeouts;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the functions that take an advisory lock. */
final class Locking {
  /** A try outlasts a split vote, and a release that is still on its way. */
  private static final Duration TRY = Duration.ofMillis(200);

  private Locking() {}

  static Execution start(
      Session session, Kind kind, long key, Function<@Nullable Object, Execution> sequel) {
    boolean waits = kind == Kind.PG_ADVISORY_LOCK || kind == Kind.PG_ADVISORY_XACT_LOCK;
    boolean byTransaction =
        kind == Kind.PG_ADVISORY_XACT_LOCK || kind == Kind.PG_TRY_ADVISORY_XACT_LOCK;
    Duration limit = session.variables().current().lockTimeout();
    Duration patience = !waits ? TRY : limit.isZero() ? ChronoUnit.FOREVER.getDuration() : limit;
    return Pending.after(
        session.locks().request(key, session.activity().pid(), patience),
        lock -> {
          if (lock.isPresent()) {
            session.locks().use(key, byTransaction);
          } else if (waits) {
            LockTimeouts.check(limit, Long.MAX_VALUE);
          }
          return sequel.apply(waits ? "" : lock.isPresent());
        });
  }
}
