package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Migration;
import io.tidemark.checker.schema.Reload;
import io.tidemark.checker.schema.Schema;
import java.util.List;
import java.util.function.Consumer;

/** Swaps a table and its view in one transaction, and alters what others are using. */
final class Migrator extends Client {
  private static final int SWAPS_PER_COLUMN = 2;
  private static final int SWAPS_PER_VIEW = 5;

  private final List<Session> sessions = sessions();
  private int version = Schema.FIRST_VERSION;

  Migrator(List<String> gateways, Consumer<Entry> history) {
    super(gateways, history);
  }

  @Override
  void step() {
    Clock.sleepMillis(below(1000));
    version++;
    Call swap =
        anyOf(sessions)
            .call(open -> {
              open.setAutoCommit(false);
              for (String sql : Migration.swap(version)) {
                Session.execute(open, sql);
              }
              open.commit();
              open.setAutoCommit(true);
            });
    history.accept(new Entry.Swap(swap, version));
    if (version % SWAPS_PER_COLUMN == 0) {
      define(Migration.addColumn(version / SWAPS_PER_COLUMN));
    }
    if (version % SWAPS_PER_VIEW == 0) {
      define(Reload.replaceView(version / SWAPS_PER_VIEW));
    }
  }

  private void define(String sql) {
    history.accept(new Entry.Define(anyOf(sessions).call(sql), sql));
  }
}
