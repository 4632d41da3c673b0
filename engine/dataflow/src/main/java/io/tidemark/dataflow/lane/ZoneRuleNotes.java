package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.expression.function.Zoning;
import io.tidemark.plan.Expr;
import io.tidemark.plan.ViewError;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.text.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Notes the rules of the time zones by which an operator computes the rows that it takes back.
 * Under other rules, as after an update of Java, it would take back what it never got.
 */
final class ZoneRuleNotes {
  /** Stands for a zone that each row names for itself. */
  private static final String ANY_ZONE = "any time zone";

  private ZoneRuleNotes() {}

  /** Fails a task's view if the rules differ from those that a shard has noted. */
  static void check(
      StageSchedule.Task task, StageSchedule schedule, ShardWriter state, ErrorLog errors) {
    List<String> zones =
        ExprTrees.nodes(recomputed(task, schedule)).stream()
            .flatMap(ZoneRuleNotes::zoneOf)
            .distinct()
            .toList();
    if (zones.isEmpty()) {
      return;
    }
    TableId table = ViewGraph.zoneTable(task.node().ownTable());
    BytesVector names = new BytesVector();
    BytesVector rules = new BytesVector();
    BytesVector noted = new BytesVector();
    zones.forEach(names::add);
    zones.forEach(zone -> rules.add(rulesOf(zone)));
    state.get(table, names, noted);
    for (int zone = 0; zone < names.size; zone++) {
      if (!noted.isNull(zone) && !noted.text(zone).equals(rules.text(zone))) {
        errors.addCondition(
            ViewError.changedMeaning(
                task.view(), "the rules of %s have changed".formatted(zones.get(zone))));
      }
    }
    state.put(table, names, rules);
  }

  /** Returns what a task computes once more when a row is retracted. */
  private static List<Expr> recomputed(StageSchedule.Task task, StageSchedule schedule) {
    List<Edge> retracting =
        task.node().inputs().stream()
            .flatMap(input -> input.edges().stream())
            .filter(edge -> edge.atOrigin().retractable())
            .toList();
    List<Expr> all = new ArrayList<>();
    for (Edge edge : retracting) {
      edge.pipeline().expressions().forEach(all::add);
      schedule
          .producer(task.view(), edge)
          .filter(StageSchedule.Task::isStored)
          .ifPresent(producer ->
              producer.graph().output().then(edge.pipeline()).expressions().forEach(all::add));
    }
    if (!retracting.isEmpty() && task.node() instanceof OperatorNode.Joining joining) {
      Stream.ofNullable(joining.join().condition()).forEach(all::add);
    }
    if (!retracting.isEmpty() && task.node() instanceof OperatorNode.Expiring expiring) {
      expiring.rule().conditions().forEach(condition -> all.add(condition.clock()));
    }
    return all;
  }

  private static Stream<String> zoneOf(Expr expr) {
    if (!(expr instanceof Expr.Call(String function, List<Expr> arguments, _))
        || !(function.equals("timezone")
            || function.endsWith(Zoning.IN_ZONE)
            || (function.equals("date_trunc") && arguments.size() == 3))) {
      return Stream.empty();
    }
    Expr zone = function.equals("timezone") ? arguments.getFirst() : arguments.getLast();
    return zone instanceof Expr.Literal literal
        ? Stream.ofNullable(literal.text())
        : Stream.of(ANY_ZONE);
  }

  private static String rulesOf(String zone) {
    try {
      return zone.equals(ANY_ZONE) ? Zone.rulesVersion() : Zone.ofArgument(zone).rulesChecksum();
    } catch (SqlException _) {
      // It is an interval, or its rows fail.
      return "";
    }
  }
}
