package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Schema;
import java.util.List;
import java.util.function.Consumer;

/** Replaces a view again and again, and sometimes gives up halfway. Other clients read it. */
final class Replacer extends Client {
  private final List<Session> sessions = sessions();
  private final int period;
  private int version = Schema.FIRST_VERSION;

  /** One version in each period reads a view. Each of the others keeps the state of one like it. */
  Replacer(List<String> gateways, Consumer<Entry> history, int period) {
    super(gateways, history);
    this.period = period;
  }

  @Override
  void step() {
    Clock.sleepMillis(500 + below(2000));
    version++;
    int timeoutMillis = below(5) == 0 ? 100 + below(1500) : 0;
    Call call =
        anyOf(sessions)
            .call(open -> {
              Session.execute(open, "SET statement_timeout = " + timeoutMillis);
              Session.execute(open, Schema.replaceView(version, version % period != 1));
            });
    history.accept(new Entry.Replace(call, version, timeoutMillis > 0));
  }
}
