package io.tidemark.coordinator.state;

import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.access.DdlWords;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.protocol.Command;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Works out what the audit log is to say about a request whose outcome is certain. */
final class DdlAudit {
  private DdlAudit() {}

  /**
   * Returns an event for each statement, and one for each further relation that has gone with them.
   *
   * @param outcome see {@link AuditEvent#outcome}
   */
  static List<AuditEvent> of(
      Command.Define command, String outcome, Catalog before, Catalog after) {
    List<AuditEvent> events = new ArrayList<>();
    Set<QualifiedName> named = new HashSet<>();
    Statement.Steps all =
        command.ddl() instanceof Statement.Steps several
            ? several
            : Statement.Steps.around(command.ddl());
    for (Statement.Step step : all.steps()) {
      Actor actor = step.actor() == null ? command.author() : step.actor();
      // An earlier release did not say where a request came from.
      if (actor != null && actor.origin() != null) {
        events.add(
            AuditEvent.of(actor, DdlWords.tag(step.ddl()), DdlWords.object(step.ddl()), outcome));
        named.addAll(step.ddl() instanceof Statement.Drop drop ? drop.names() : List.of());
      }
    }
    if (!events.isEmpty() && outcome.equals(AuditEvent.DONE)) {
      AuditEvent last = events.getLast();
      before.userRelations().stream()
          .filter(each -> !each.building() && after.find(each.id()).isEmpty())
          .filter(each ->
              !named.contains(each.qualifiedName()) && after.successorOf(each.id()).isEmpty())
          .forEach(each ->
              events.add(last.about("DROP " + ObjectKind.of(each).keywords(), each.name())));
    }
    return events;
  }
}
