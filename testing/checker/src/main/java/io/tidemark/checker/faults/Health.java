package io.tidemark.checker.faults;

import io.tidemark.testkit.Logins;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Asks a cluster how it is, as an operator would before the next intervention. */
record Health(List<String> gateways, int shards) {
  private static final int COPIES = 3;

  record Member(
      String name, String roles, String state, boolean leads, int copies, String detail) {}

  /** Returns what is wrong, unless every gateway finds all nodes up and all copies in sync. */
  Optional<String> complaint(boolean mustBeFresh) {
    for (String gateway : gateways) {
      try {
        List<Member> members = members(gateway, mustBeFresh);
        if (members.size() < gateways.size()
            || members.stream()
                .anyMatch(member -> !member.state().equals("up") || !member.detail().isEmpty())
            || members.stream().mapToInt(Member::copies).sum() < COPIES * shards) {
          return Optional.of(gateway + " reports " + members);
        }
      } catch (SQLException e) {
        return Optional.of(gateway + " fails with " + e.getSQLState() + ": " + e.getMessage());
      }
    }
    return Optional.empty();
  }

  Optional<String> leader() {
    return members().stream().filter(Member::leads).map(Member::name).findFirst();
  }

  /** Returns the nodes as the first gateway that answers has them, or else none. */
  List<Member> members() {
    for (String gateway : gateways) {
      try {
        return members(gateway, false);
      } catch (SQLException down) {
        // The next one may be up.
      }
    }
    return List.of();
  }

  static Connection connect(String gateway, int timeoutSeconds) throws SQLException {
    return Logins.connect(
        "jdbc:postgresql://" + gateway + "/tidemark?user=tidemark&socketTimeout=" + timeoutSeconds);
  }

  private static List<Member> members(String gateway, boolean mustBeFresh) throws SQLException {

    try (Connection connection = connect(gateway, 10);
        Statement statement = connection.createStatement()) {
      if (mustBeFresh) {
        statement.execute("SET max_staleness = '2s'");
        statement.execute("SELECT n FROM check_groups");
        statement.execute("SELECT n FROM check_upsert_groups");
        statement.execute("RESET max_staleness");
      }
      List<Member> members = new ArrayList<>();
      try (ResultSet rows =
          statement.executeQuery(
              "SELECT name, roles, state, is_leader, copies_in_sync, coalesce(detail, '') FROM tidemark.nodes")) {
        while (rows.next()) {
          members.add(
              new Member(
                  rows.getString(1),
                  rows.getString(2),
                  rows.getString(3),
                  rows.getBoolean(4),
                  rows.getInt(5),
                  rows.getString(6)));
        }
      }
      return members;
    }
  }
}
