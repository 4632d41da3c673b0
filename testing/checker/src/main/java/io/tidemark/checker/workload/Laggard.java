package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Lagging;
import io.tidemark.checker.schema.Query;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Gives a view work until it is left behind, and lets it catch up, again and again. */
final class Laggard extends Client {
  private static final Duration LONGEST_PUSH = Duration.ofSeconds(15);
  private static final Duration CATCHING_UP_LIMIT = Duration.ofSeconds(120);
  private static final String STORED_INPUT =
      "SELECT value FROM tidemark.decisions WHERE name = 'stored_input_bytes'";

  private final List<Session> sessions = sessions();

  /** At first, new nodes have enough to do. */
  private long restMillis = 10_000;

  Laggard(List<String> gateways, Consumer<Entry> history) {
    super(gateways, history);
  }

  @Override
  void step() {
    Clock.sleepMillis(restMillis);
    restMillis = 2000 + below(3000);
    long start = Clock.now();
    boolean leftBehind = Clock.await(LONGEST_PUSH, () -> turn() && hasStoredInput());
    // A write of unknown outcome could otherwise bring more work after the end.
    boolean caughtUp =
        (leftBehind || Clock.await(CATCHING_UP_LIMIT, this::turn))
            && Clock.await(
                CATCHING_UP_LIMIT, () -> anyOf(sessions).read(Query.LAGGING, 0).call().succeeded());
    history.accept(new Entry.Lag(start, Clock.now(), leftBehind, caughtUp));
  }

  private boolean turn() {
    Call call = anyOf(sessions).call(Lagging.TURN);
    history.accept(new Entry.Define(call, Lagging.TURN));
    return call.succeeded();
  }

  private boolean hasStoredInput() {
    return anyOf(sessions).number(STORED_INPUT).orElse(0) > 0;
  }
}
