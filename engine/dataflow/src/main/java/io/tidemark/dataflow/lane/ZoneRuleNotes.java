package io.tidemark.dataflow.lane;

import static io.tidemark.dataflow.pipeline.ZoneUses.ANY_ZONE;
import static io.tidemark.dataflow.pipeline.ZoneUses.jdkRulesOf;
import static io.tidemark.dataflow.pipeline.ZoneUses.rulesOf;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.pipeline.ZoneUses;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.state.RelationStatus.Breakage;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Notes the rules of the time zones by which an operator computes the rows that it takes back.
 * Under other rules, as a new release may bring, it would take back what it never got.
 */
final class ZoneRuleNotes {
  private ZoneRuleNotes() {}

  /** Fails a task's view if the rules differ from those that a shard has noted. */
  static void check(
      StageSchedule.Task task,
      Catalog catalog,
      StageSchedule schedule,
      ShardWriter state,
      ErrorLog errors) {
    List<String> zones = ZoneUses.in(recomputed(task, schedule));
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
      if (noted.isNull(zone)
          ? mayHaveChanged(names.text(zone), table, state)
          : !noted.text(zone).equals(rules.text(zone))
              && !(noted.text(zone).equals(jdkRulesOf(ANY_ZONE)) && isMarked(task, catalog))) {
        errors.addCondition(
            Breakage.changedMeaning(
                task.view(), "the rules of %s have changed".formatted(zones.get(zone))));
      }
    }
    state.put(table, names, rules);
  }

  /** Returns whether the upgrade has marked a task's state, which its user may yet accept. */
  private static boolean isMarked(StageSchedule.Task task, Catalog catalog) {
    return catalog.get(task.view()).defects().stream()
        .anyMatch(defect -> defect.operator() == task.index() + 1);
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

  /**
   * Returns whether a zone without a note of its own may have changed. For those among which a CASE
   * chooses, release 0.3.0 noted only the version of the JDK's rules.
   */
  private static boolean mayHaveChanged(String zone, TableId table, ShardWriter state) {
    BytesVector name = new BytesVector();
    BytesVector version = new BytesVector();
    name.add(ANY_ZONE);
    state.get(table, name, version);
    if (version.isNull(0) || version.text(0).equals(rulesOf(ANY_ZONE))) {
      return false;
    }
    return !version.text(0).equals(jdkRulesOf(ANY_ZONE)) || !jdkRulesOf(zone).equals(rulesOf(zone));
  }
}
