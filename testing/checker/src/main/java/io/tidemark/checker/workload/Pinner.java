package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/** Pins epochs and reads them again on any gateway. It keeps its first pin for the whole run. */
final class Pinner extends Client {
  private static final int PINS = 4;

  private record Pin(Read grant, int view) {}

  private final List<Session> sessions = sessions();
  private final List<Session> pinnedSessions = sessions();
  private final List<Pin> pins = new ArrayList<>();
  private final AtomicInteger newestView;
  private final List<Query> furtherViews;

  Pinner(
      List<String> gateways,
      Consumer<Entry> history,
      AtomicInteger newestView,
      List<Query> furtherViews) {
    super(gateways, history);
    this.newestView = newestView;
    this.furtherViews = furtherViews;
  }

  /** Reads the standing tables and views under a pin, and returns whether all answered. */
  static boolean readAll(Session session, Read grant, List<Query> furtherViews) {
    Function<Query, Read> reader = query -> session.readPinned(grant, query, 0);
    return reader.apply(Query.OFFSETS).call().succeeded()
        && Auditor.readAll(reader, 0)
        && furtherViews.stream().allMatch(query -> reader.apply(query).call().succeeded());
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
    if (readAll(session, pin.grant(), furtherViews)) {
      session.readPinned(pin.grant(), Query.NEW_VIEW, pin.view());
    }
  }
}
