package io.tidemark.gateway.session;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Needs;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.StepRunner;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.types.RelationId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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

  /** Fails if one has been lost, through whichever gateway. */
  CompletableFuture<?> confirm(Services services, List<Statement.Step> steps) {
    return all.isEmpty()
        ? ClientFutures.NOW
        : services
            .cluster()
            .confirmed(services.background())
            .thenAccept(epoch -> confirm(epoch.catalog(), steps));
  }

  /** Each write is judged in its place among the steps, which may give rights or give them up. */
  private void confirm(Catalog newest, List<Statement.Step> steps) {
    StepRunner runner = new StepRunner(newest, List.of(), true);
    int done = 0;
    for (Map.Entry<Key, Needs> claim : all.entrySet()) {
      Key key = claim.getKey();
      for (; done < key.stepCount(); done++) {
        runner.run(steps.get(done));
      }
      Authorizer judge =
          Authorizer.of(runner.catalog(), key.actor())
              .renumbering(runner.renumbering(Integer.MAX_VALUE));
      judge.requireStill(claim.getValue());
      if (key.url() != null) {
        judge.requireMayCopy(key.url(), true);
      }
    }
  }
}
