package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Creates a view, reads it, drops it and reads it again. Other clients read it meanwhile. */
final class ViewBuilder extends Client {
  private final List<Session> sessions = sessions();
  private final AtomicInteger newestView;

  ViewBuilder(List<String> gateways, Consumer<Entry> history, AtomicInteger newestView) {
    super(gateways, history);
    this.newestView = newestView;
  }

  @Override
  void step() {
    int view = newestView.incrementAndGet();
    Call creation = anyOf(sessions).call(Schema.createView(view));
    history.accept(new Entry.CreateView(creation, view));
    read(view);
    if (creation.mayHaveHappened()) {
      Clock.sleepMillis(1500);
      read(view);
      Clock.await(Duration.ofMinutes(1), () -> drop(view));
      read(view);
    }
  }

  private boolean drop(int view) {
    Call call = anyOf(sessions).call(Schema.dropView(view));
    history.accept(new Entry.DropView(call, view));
    return call.succeeded() || call.failedWith(Call.NO_SUCH_TABLE);
  }

  private void read(int view) {
    Session session = anyOf(sessions);
    Read first = session.begin();
    if (first.call().succeeded()
        && session.readWithin(first, Query.WRITERS, 0).call().succeeded()) {
      session.readWithin(first, Query.NEW_VIEW, view);
    }
    session.rollBack();
  }
}
