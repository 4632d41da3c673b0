package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.testkit.Logins;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Grants a view to a user and revokes it, and reads it as that user after each. Every round has a
 * view of its own, so that no statement of unknown outcome can reach a later round.
 */
final class Revoker extends Client {
  private static final String USER = "check_reader";

  private final List<Session> sessions = sessions();
  private final List<Session> readers;
  private int round;

  Revoker(List<String> gateways, Consumer<Entry> history) {
    super(gateways, history);
    readers = IntStream.range(0, gateways.size()).mapToObj(at -> sessionOf(USER, at)).toList();
  }

  static List<String> setUp() {
    String password = Objects.requireNonNullElse(Logins.PASSWORD, USER).replace("'", "''");
    return List.of(
        "DROP USER IF EXISTS " + USER, "CREATE USER " + USER + " PASSWORD '" + password + "'");
  }

  @Override
  void step() {
    Clock.sleepMillis(below(500));
    String view = "check_shown_" + ++round;
    if (!define("CREATE VIEW " + view + " AS SELECT n FROM check_groups")) {
      return;
    }
    if (define("GRANT SELECT ON " + view + " TO " + USER)) {
      read(anyOf(readers), view, true, false);
      Session inTransaction = anyOf(readers);
      read(inTransaction, view, true, true);
      if (define("REVOKE SELECT ON " + view + " FROM " + USER)) {
        read(inTransaction, view, false, false);
        inTransaction.rollBack();
        read(anyOf(readers), view, false, false);
      }
      inTransaction.rollBack();
    }
    define("DROP VIEW " + view);
  }

  private boolean define(String sql) {
    Call call = anyOf(sessions).call(sql);
    history.accept(new Entry.Define(call, sql));
    return call.succeeded();
  }

  private void read(Session reader, String view, boolean granted, boolean begins) {
    Call call =
        reader.call(open -> {
          if (begins) {
            open.setAutoCommit(false);
          }
          Session.execute(open, "SELECT n FROM " + view);
        });
    history.accept(new Entry.Access(call, view, granted));
  }
}
