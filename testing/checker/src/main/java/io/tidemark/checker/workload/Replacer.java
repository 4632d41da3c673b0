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
  private int version = Schema.FIRST_VERSION;

  Replacer(List<String> gateways, Consumer<Entry> history) {
    super(gateways, history);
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
              Session.execute(open, Schema.replaceView(version));
            });
    history.accept(new Entry.Replace(call, version, timeoutMillis > 0));
  }
}
