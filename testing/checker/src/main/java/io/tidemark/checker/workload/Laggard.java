package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Lagging;
import io.tidemark.checker.schema.Query;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives a view work and lets it catch up, again and again. It finds out how much work leaves the
 * view behind for some seconds on this machine.
 */
final class Laggard extends Client {
  private static final long SHORTEST_LAG = 2 * Clock.SECOND;
  private static final long LONGEST_LAG = 8 * Clock.SECOND;
  private static final int FEWEST_DIALS = 100;
  private static final Duration CATCHING_UP_LIMIT = Duration.ofMinutes(2);
  private static final String STORED_INPUT =
      "SELECT value FROM tidemark.decisions WHERE name = 'stored_input_bytes'";

  private final List<Session> sessions = sessions();
  private int dials = FEWEST_DIALS;
  private boolean leftBehind;

  /** At first, new nodes have enough to do. */
  private long restMillis = 10_000;

  Laggard(List<String> gateways, Consumer<Entry> history) {
    super(gateways, history);
  }

  @Override
  void step() {
    if (restMillis > 0) {
      Clock.sleepMillis(restMillis);
      restMillis = 0;
      return;
    }
    long start = Clock.now();
    leftBehind = false;
    // The last write must be a confirmed one, or it could bring more work after the end.
    boolean caughtUp =
        Clock.await(CATCHING_UP_LIMIT, this::turn) && Clock.await(CATCHING_UP_LIMIT, this::answers);
    long end = Clock.now();
    history.accept(new Entry.Lag(start, end, leftBehind, caughtUp));
    if (!leftBehind || end - start < SHORTEST_LAG) {
      dials = Math.min(2 * dials, Lagging.DIALS);
    } else {
      dials = end - start > LONGEST_LAG ? Math.max(dials / 2, FEWEST_DIALS) : dials;
      restMillis = 1000L + below(2000);
    }
  }

  private boolean turn() {
    String sql = Lagging.turn(dials);
    Call call = anyOf(sessions).call(sql);
    history.accept(new Entry.Define(call, sql));
    return call.succeeded();
  }

  private boolean answers() {
    Session session = anyOf(sessions);
    boolean answered = session.read(Query.LAGGING, 0).call().succeeded();
    leftBehind |= !answered && session.number(STORED_INPUT).orElse(0) > 0;
    return answered;
  }
}
