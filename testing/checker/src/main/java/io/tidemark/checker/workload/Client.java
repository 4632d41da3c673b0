package io.tidemark.checker.workload;

import io.tidemark.checker.history.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Something that one thread does again and again, with its own session on each gateway. */
abstract class Client implements AutoCloseable {
  final Consumer<Entry> history;
  private final List<String> gateways;
  private final List<Session> opened = new ArrayList<>();

  Client(List<String> gateways, Consumer<Entry> history) {
    this.gateways = gateways;
    this.history = history;
  }

  abstract void step();

  /** Comes before the first step after a lull. */
  void wake() {}

  final Session session(int gateway) {
    return track(new Session(gateway, gateways.get(gateway), history));
  }

  final Session sessionWithPlainText(int gateway) {
    return track(
        new Session(
            gateway, gateways.get(gateway), history, Session.ADMINISTRATOR, Session.PLAIN_TEXT));
  }

  final Session sessionOf(String user, int gateway) {
    return track(new Session(gateway, gateways.get(gateway), history, user, ""));
  }

  private Session track(Session session) {
    opened.add(session);
    return session;
  }

  final List<Session> sessions() {
    return IntStream.range(0, gateways.size()).mapToObj(this::session).toList();
  }

  static int below(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  static <T> T anyOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  @Override
  public final void close() {
    opened.forEach(Session::close);
  }
}
