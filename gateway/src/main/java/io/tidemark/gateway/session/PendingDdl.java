package io.tidemark.gateway.session;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.Build;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.CatalogChanges;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.query.planning.Lineage;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The CREATE, ALTER and DROP statements of a transaction, and the catalog as they would leave it.
 * None has reached the cluster. Relations that they add have provisional ids until they commit.
 */
public final class PendingDdl {
  /** Plans are cached by catalog version, so each provisional catalog has one of its own. */
  private static final AtomicLong LAST_VERSION = new AtomicLong();

  /**
   * One statement.
   *
   * @param added the relations that it adds, with their provisional ids
   * @param changesCatalog false if IF EXISTS or IF NOT EXISTS leaves it nothing to do
   */
  record Entry(Statement.Ddl ddl, List<Relation> added, boolean changesCatalog) {}

  private final int firstProvisionalId;
  private final List<Entry> entries = new ArrayList<>();
  private Catalog catalog;

  PendingDdl(Catalog committed) {
    catalog = committed;
    firstProvisionalId = committed.nextId();
  }

  /** Adds a statement, or throws what the cluster would say to it at the transaction's epoch. */
  void add(Statement.Ddl ddl) {
    Catalog before = catalog;
    Catalog after = CatalogChanges.apply(before, ddl, List.of());
    for (Build build : List.copyOf(after.builds())) {
      if (!before.builds().contains(build)) {
        after = after.publishing(build);
      }
    }
    List<Relation> added =
        after.userRelations().stream()
            .filter(relation -> relation.id().value() >= before.nextId())
            .toList();
    entries.add(new Entry(ddl, added, after.version() != before.version()));
    catalog =
        new Catalog(
            LAST_VERSION.decrementAndGet(),
            after.nextId(),
            after.userRelations(),
            after.builds(),
            after.users(),
            after.suspended());
  }

  List<Entry> entries() {
    return entries;
  }

  /** Returns the catalog that later statements are bound against. */
  Catalog catalog() {
    return catalog;
  }

  /**
   * Returns the catalog that writes run with. It lacks new views and indexes, which have no rows.
   */
  Catalog catalogForWrites() {
    return catalog.removing(
        catalog.views().map(Relation.View::id).filter(this::isProvisional).toList());
  }

  /** Returns whether a statement's result would depend on these statements having taken effect. */
  boolean mustPrecede(Plan plan) {
    if (plan.statement() instanceof Statement.Insert insert) {
      return Lineage.all(insert.rows(), catalog).stream()
          .anyMatch(id ->
              catalog.get(id) instanceof Relation.Virtual
                  || (isProvisional(id) && !(catalog.get(id) instanceof Relation.Table)));
    }
    return !plan.calls().isEmpty() || (plan.query() != null && !plan.query().reads().isEmpty());
  }

  private boolean isProvisional(RelationId id) {
    return id.value() >= firstProvisionalId;
  }
}
