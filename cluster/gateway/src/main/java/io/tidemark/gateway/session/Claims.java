package io.tidemark.gateway.session;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Needs;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.StepRunner;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.router.Permit;
import io.tidemark.types.RelationId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The privileges that a transaction's writes have used, and that must last until it commits. */
final class Claims {
  /**
   * Who has used what.
   *
   * @param stepCount how much of the transaction's DDL came before
   * @param url the one that it has copied from
   */
  private record Key(
      int stepCount,
      Actor actor,
      List<Privilege> privileges,
      List<RelationId> relations,
      @Nullable String url) {}

  private final Map<Key, Needs> all = new LinkedHashMap<>();
  private volatile long confirmedVersion = -1;

  void add(Actor actor, Plan plan, int stepCount) {
    if (!actor.isBuiltIn()) {
      Needs needs = plan.needs();
      all.putIfAbsent(
          new Key(
              stepCount,
              actor,
              needs.own().stream().map(Needs.Need::privilege).toList(),
              needs.own().stream().map(need -> need.relation().id()).toList(),
              plan.statement() instanceof Statement.CopyIn copy
                  ? copy.options().get(BackupDefinition.URL)
                  : null),
          needs);
    }
  }

  /** Returns what fails once one has been lost, through whichever gateway. */
  Permit permit(Services services) {
    return permit(services, new Statement.Steps(0, List.of(), true));
  }

  /** Does the same for a transaction with DDL. */
  Permit permit(Services services, Statement.Steps ddl) {
    return all.isEmpty()
        ? Permit.LASTING
        : () ->
            services
                .cluster()
                .confirmed(services.background())
                .thenAcceptAsync(epoch -> confirm(epoch.catalog(), ddl), services.background());
  }

  /** Each write is judged in its place among the steps, which may give rights or give them up. */
  private void confirm(Catalog newest, Statement.Steps ddl) {
    if (newest.version() == confirmedVersion) {
      return;
    }
    // The steps would find their own build in their way.
    Catalog start =
        newest.builds().stream()
            .filter(build -> build.isOf(ddl.token()))
            .findAny()
            .map(own -> newest.removing(own.adds()))
            .orElse(newest);
    StepRunner runner = new StepRunner(start, List.of(), true);
    int done = 0;
    for (Map.Entry<Key, Needs> claim : all.entrySet()) {
      Key key = claim.getKey();
      for (; done < key.stepCount(); done++) {
        runner.run(ddl.steps().get(done));
      }
      Authorizer judge =
          Authorizer.of(runner.catalog(), key.actor())
              .renumbering(runner.renumbering(Integer.MAX_VALUE));
      judge.requireStill(claim.getValue());
      if (key.url() != null) {
        judge.requireMayCopy(key.url(), true);
      }
    }
    confirmedVersion = newest.version();
  }
}
