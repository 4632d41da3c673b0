package io.tidemark.plan.catalog;

import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * What it takes to bind a view or an index again.
 *
 * @param sql the CREATE statement as the user wrote it
 * @param inputs the relations that it names
 * @param timeZone the name of the zone that it was written in
 * @param path the schemas in which its bare names were looked up
 */
public record Definition(String sql, List<Input> inputs, String timeZone, List<String> path) {
  /** What was stored without a zone is in UTC, and without a path in the schema public. */
  public Definition {
    timeZone = timeZone.isEmpty() ? Zone.UTC.name() : timeZone;
    path = path.isEmpty() ? List.of(QualifiedName.PUBLIC) : path;
  }

  public Definition(String sql, List<Input> inputs, String timeZone) {
    this(sql, inputs, timeZone, List.of());
  }

  public Definition(String sql, List<Input> inputs) {
    this(sql, inputs, Zone.UTC.name());
  }

  /**
   * A relation that a definition names.
   *
   * @param name as the text has it, which stays when the relation is renamed
   * @param columns those that it had when the definition was written. Later ones stay hidden from
   *     it, so that they cannot change what {@code *} or a bare name means.
   */
  public record Input(RelationId relation, QualifiedName name, List<Column> columns) {}

  public Optional<Input> input(RelationId relation) {
    return inputs.stream().filter(input -> input.relation().equals(relation)).findFirst();
  }

  public Optional<Input> input(QualifiedName name) {
    return inputs.stream().filter(input -> input.name().equals(name)).findFirst();
  }

  /**
   * Returns the same version of a catalog, with other definitions for some plain views and
   * functions.
   */
  public static Catalog replaceAll(Map<RelationId, Repair> repairs, Catalog catalog) {
    return catalog.rewriting(relation -> {
      Repair repair = repairs.get(relation.id());
      return repair == null ? relation : repair.of(relation);
    });
  }

  /** Another definition of a plain view or a function, with the columns that it then has. */
  public record Repair(Definition definition, List<Column> columns) {
    private Relation of(Relation relation) {
      return switch (relation) {
        case Relation.PlainView view -> view.withColumns(columns).withDefinition(definition);
        case Relation.SqlFunction function ->
            function.withColumns(columns).withDefinition(definition);
        default -> relation;
      };
    }
  }

  Definition renumbered(UnaryOperator<RelationId> ids) {
    return new Definition(
        sql,
        inputs.stream()
            .map(input -> new Input(ids.apply(input.relation()), input.name(), input.columns()))
            .toList(),
        timeZone,
        path);
  }
}
