package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Pins epochs and reads them again on any gateway. It keeps its first pin for the whole run. */
final class Pinner extends Client {
  private static final int PINS = 4;

  private record Pin(Read grant, int view) {}

  private final List<Session> sessions = sessions();
  private final List<Session> pinnedSessions = sessions();
  private final List<Pin> pins = new ArrayList<>();
  private final AtomicInteger newestView;

  Pinner(List<String> gateways, Consumer<Entry> history, AtomicInteger newestView) {
    super(gateways, history);
    this.newestView = newestView;
  }

  @Override
  void step() {
    if (pins.size() < PINS) {
      Read grant = anyOf(sessions).read(Query.PIN, 0);
      if (grant.call().succeeded()) {
        pins.add(new Pin(grant, newestView.get()));
        read(pins.getLast());
      }
    } else if (below(6) == 0) {
      anyOf(sessions).release(pins.remove(1).grant().epoch());
    } else {
      read(anyOf(pins));
    }
    Clock.sleepMillis(500);
  }

  private void read(Pin pin) {
    Session session = anyOf(pinnedSessions);
    if (session.readPinned(pin.grant(), Query.OFFSETS, 0).call().succeeded()
        && Auditor.readAll(query -> session.readPinned(pin.grant(), query, 0), 0)) {
      session.readPinned(pin.grant(), Query.NEW_VIEW, pin.view());
    }
  }
}
