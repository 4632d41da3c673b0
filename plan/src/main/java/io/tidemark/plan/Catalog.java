package io.tidemark.plan;

import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The definitions of one epoch.
 *
 * @param version rises with every change
 * @param nextId the id that the next relation gets
 * @param userRelations in order of creation, so each comes after those that it reads
 */
public record Catalog(long version, int nextId, List<Relation> userRelations) {
  public static final int FIRST_USER_ID = 1000;
  public static final Catalog EMPTY = new Catalog(0, FIRST_USER_ID, List.of());

  /** Returns the system relations and then the users'. */
  public Stream<Relation> relations() {
    return Stream.concat(SystemRelations.ALL.stream(), userRelations.stream());
  }

  /** Finds a relation that statements may name, which a view that is still building is not. */
  public Optional<Relation> find(String name) {
    return relations()
        .filter(relation -> relation.name().equals(name))
        .filter(relation -> !(relation instanceof Relation.View view && view.building()))
        .findFirst();
  }

  public Optional<Relation> find(RelationId id) {
    return relations().filter(relation -> relation.id().equals(id)).findFirst();
  }

  public Relation get(RelationId id) {
    return find(id)
        .orElseThrow(
            () -> new InvariantViolation("catalog %d has no relation %s".formatted(version, id)));
  }

  /**
   * Returns the catalog with a new relation, under the next id. A view starts out building.
   *
   * @throws SqlException if it reads a relation that this catalog lacks
   */
  public Catalog adding(Relation relation) {
    RelationId id = new RelationId(nextId);
    Relation added =
        switch (relation) {
          case Relation.Source source ->
              new Relation.Source(
                  id,
                  source.name(),
                  source.columns(),
                  source.primaryKey(),
                  source.options(),
                  false);
          case Relation.Table table ->
              new Relation.Table(
                  id, table.name(), table.columns(), table.primaryKey(), table.notNull());
          case Relation.View view -> {
            if (view.reads().stream().anyMatch(input -> find(input).isEmpty())) {
              throw new SqlException(
                  SqlState.UNDEFINED_TABLE,
                  "a relation that \"%s\" reads was dropped meanwhile".formatted(view.name()));
            }
            yield new Relation.View(
                id, view.name(), view.columns(), view.sql(), view.plan(), view.options(), true);
          }
          case Relation.Virtual _ -> throw SqlException.unsupported("creating a system table");
        };
    return new Catalog(
        version + 1, nextId + 1, Stream.concat(userRelations.stream(), Stream.of(added)).toList());
  }

  /** Returns all views, those that are still building too. */
  public Stream<Relation.View> views() {
    return relations().filter(Relation.View.class::isInstance).map(Relation.View.class::cast);
  }
}
