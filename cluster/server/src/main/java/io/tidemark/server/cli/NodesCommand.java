package io.tidemark.server.cli;

import io.tidemark.protocol.NodeVerb;
import io.tidemark.server.CommandFailure;
import io.tidemark.server.local.NodeCalls;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands on the nodes of a running cluster. Each is one SQL statement. */
@Command(
    name = "nodes",
    description = "Lists, drains, removes or replaces the nodes of a running cluster.")
final class NodesCommand {
  private static final String ROW = "%-18s %-27s %-12s %6s %6s  %s%n";

  @Command(name = "list", description = "Lists the nodes, and marks the leading coordinator.")
  void list(@Mixin GatewayOptions gateway) {
    try (Connection connection = gateway.dataSource().getConnection();
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT name, is_leader, roles, state, shards_led, copies_in_sync, coalesce(detail, '') FROM tidemark.nodes")) {
      System.out.printf(ROW, "NAME", "ROLES", "STATE", "LEADS", "COPIES", "DETAIL");
      while (rows.next()) {
        System.out.printf(
            ROW,
            rows.getString(1) + (rows.getBoolean(2) ? " *" : ""),
            rows.getString(3),
            rows.getString(4),
            rows.getInt(5),
            rows.getInt(6),
            rows.getString(7));
      }
    } catch (SQLException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()));
    }
  }

  @Command(name = "drain", description = "Moves all copies off the nodes.")
  void drain(
      @Mixin GatewayOptions gateway,
      @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names) {
    call(gateway, NodeVerb.DRAIN_NODES, names);
  }

  @Command(name = "remove", description = "Drains the nodes, stops them and forgets them.")
  void remove(
      @Mixin GatewayOptions gateway,
      @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names) {
    call(gateway, NodeVerb.REMOVE_NODES, names);
  }

  @Command(name = "add", description = "Undoes a drain or a removal.")
  void add(
      @Mixin GatewayOptions gateway,
      @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names) {
    call(gateway, NodeVerb.ADD_NODES, names);
  }

  @Command(name = "replace", description = "Removes OLD. If it is a coordinator, NEW becomes one.")
  void replace(
      @Mixin GatewayOptions gateway,
      @Parameters(paramLabel = "OLD") String old,
      @Parameters(paramLabel = "NEW") String heir) {
    call(gateway, NodeVerb.REPLACE_NODE, List.of(old, heir));
  }

  @Command(name = "set-coordinators", description = "Makes these 1, 3 or 5 nodes the coordinators.")
  void setCoordinators(
      @Mixin GatewayOptions gateway,
      @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names) {
    call(gateway, NodeVerb.SET_COORDINATORS, names);
  }

  private static void call(GatewayOptions gateway, NodeVerb verb, List<String> names) {
    try (Connection connection = gateway.dataSource().getConnection()) {
      NodeCalls.call(connection, verb, names);
    } catch (SQLException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()));
    }
  }
}
