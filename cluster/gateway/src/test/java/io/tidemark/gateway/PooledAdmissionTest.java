package io.tidemark.gateway;

import io.tidemark.gateway.admission.Habit;
import java.util.List;
import java.util.stream.Stream;

/** The queue keeps the same promises to connections that stay open, and so have allowances. */
class PooledAdmissionTest extends AdmissionTest {
  private final List<Habit> sessions = Stream.generate(Habit::new).limit(2000).toList();
  private int turn;

  @Override
  Habit nextSession() {
    return sessions.get(turn++ % sessions.size());
  }
}
