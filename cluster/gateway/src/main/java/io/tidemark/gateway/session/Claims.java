package io.tidemark.gateway.session;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Needs;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The privileges that a transaction's writes have used, and that must last until it commits. */
public final class Claims {
  private record Key(Actor actor, List<Privilege> privileges, List<RelationId> relations) {}

  private final Map<Key, Needs> all = new HashMap<>();

  public void add(Actor actor, Needs needs) {
    if (!actor.isBuiltIn()) {
      all.putIfAbsent(
          new Key(
              actor,
              needs.own().stream().map(Needs.Need::privilege).toList(),
              needs.own().stream().map(need -> need.relation().id()).toList()),
          needs);
    }
  }

  /**
   * Fails if one has been lost, through whichever gateway.
   *
   * @param start the catalog from which the transaction's DDL starts, if it has any
   */
  CompletableFuture<?> confirm(Services services, @Nullable Catalog start) {
    return all.isEmpty()
        ? ClientFutures.NOW
        : services
            .cluster()
            .confirmed(services.background())
            .thenAccept(epoch ->
                all.forEach((key, needs) ->
                    Authorizer.requireStill(epoch.catalog(), key.actor(), needs, start)));
  }
}
