package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.TradeView;
import java.util.List;
import java.util.function.Consumer;

/** Builds the views with window functions and as-of joins again in turn, reads and drops them. */
final class TwinBuilder extends Client {
  private static final int READS = 10;

  private final List<Session> sessions = sessions();
  private int number = below(TradeView.values().length);

  TwinBuilder(List<String> gateways, Consumer<Entry> history) {
    super(gateways, history);
  }

  @Override
  void step() {
    Call created = define(TradeView.createTwin(++number));
    for (int read = 0; read < READS; read++) {
      if (created.succeeded()) {
        anyOf(sessions).read(Query.TWIN, number);
      }
      Clock.sleepMillis(300);
    }
    if (created.mayHaveHappened()) {
      var _ = define(TradeView.dropTwin(number));
    }
  }

  private Call define(String sql) {
    Call call = anyOf(sessions).call(sql);
    history.accept(new Entry.Define(call, sql));
    return call;
  }
}
