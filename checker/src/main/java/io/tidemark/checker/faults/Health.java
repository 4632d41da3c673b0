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

  private record Member(String name, String state, boolean leads, int copies, String detail) {}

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
    try {
      return members(gateways.getFirst(), false).stream()
          .filter(Member::leads)
          .map(Member::name)
          .findFirst();
    } catch (SQLException unknown) {
      return Optional.empty();
    }
  }

  private static List<Member> members(String gateway, boolean mustBeFresh) throws SQLException {
    String url = "jdbc:postgresql://" + gateway + "/tidemark?user=tidemark&socketTimeout=10";
    try (Connection connection = Logins.connect(url);
        Statement statement = connection.createStatement()) {
      if (mustBeFresh) {
        statement.execute("SET max_staleness = '2s'");
        statement.execute("SELECT n FROM check_groups");
        statement.execute("RESET max_staleness");
      }
      List<Member> members = new ArrayList<>();
      try (ResultSet rows =
          statement.executeQuery(
              "SELECT name, state, is_leader, copies_in_sync, coalesce(detail, '') FROM tidemark.nodes")) {
        while (rows.next()) {
          members.add(
              new Member(
                  rows.getString(1),
                  rows.getString(2),
                  rows.getBoolean(3),
                  rows.getInt(4),
                  rows.getString(5)));
        }
      }
      return members;
    }
  }
}
