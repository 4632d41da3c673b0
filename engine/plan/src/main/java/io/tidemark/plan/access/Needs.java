package io.tidemark.plan.access;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.types.RelationId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a query or a write needs, whoever runs it. It is worked out once for a plan.
 *
 * @param then the rights in the catalog that the relations are from
 * @param own what its user needs. A function needs only the USAGE of its schema.
 * @param links the views that it reads, directly or not, with their inputs. Those of the built-in
 *     user are left out.
 * @param behind the relations whose rows its errors may quote, such as the inputs of all these
 *     views
 */
public record Needs(Permissions then, List<Need> own, List<Link> links, List<Relation> behind) {
  public static final Needs NONE =
      new Needs(Permissions.of(Catalog.EMPTY), List.of(), List.of(), List.of());

  /** A privilege on a relation. */
  public record Need(Privilege privilege, Relation relation) {}

  /** A view reads its input with the rights of its owner. */
  public record Link(Relation view, Relation input) {}

  /**
   * Returns those of a statement. {@link Authorizer} judges DDL as a whole instead.
   *
   * @param named the relations whose rows its text reads, and the functions that it calls
   */
  public static Needs of(Statement statement, List<Relation> named, Catalog catalog) {
    Stream<Need> changes =
        switch (statement) {
          case Statement.Insert insert ->
              insert.onConflict() == null || insert.onConflict().newRow().isEmpty()
                  ? on(catalog, insert.table(), Privilege.INSERT)
                  : on(catalog, insert.table(), Privilege.INSERT, Privilege.UPDATE);
          case Statement.CopyIn copy -> on(catalog, copy.table(), Privilege.INSERT);
          case Statement.Update update -> on(catalog, update.table(), Privilege.UPDATE);
          case Statement.Delete delete -> on(catalog, delete.table(), Privilege.DELETE);
          case Statement.Truncate truncate ->
              truncate.tables().stream().flatMap(id -> on(catalog, id, Privilege.TRUNCATE));
          case Statement.Query _,
              Statement.CopyOut _,
              Statement.Declare _,
              Statement.Explain _,
              Statement.Subscribe _,
              Statement.Ddl _,
              SessionStatement _ ->
              Stream.empty();
        };
    if (statement instanceof Statement.Ddl ddl) {
      // Its errors may quote the rows that a build has read, or that have stopped an input.
      List<Relation> inputs =
          ddl.added().stream().flatMap(view -> inputsOf(view, catalog).stream()).toList();
      return new Needs(
          Permissions.of(catalog),
          List.of(),
          List.of(),
          Stream.concat(inputs.stream(), toRead(inputs, catalog).behind.stream()).toList());
    }
    Needs reads = toRead(named, catalog);
    if (statement instanceof Statement.Update update) {
      // A duplicate key is quoted whole, with the columns that the statement has not set.
      return new Needs(
          reads.then,
          Stream.concat(changes, reads.own.stream()).toList(),
          List.of(),
          List.of(catalog.get(update.table())));
    }
    return new Needs(
        reads.then, Stream.concat(changes, reads.own.stream()).toList(), reads.links, reads.behind);
  }

  private static Stream<Need> on(Catalog catalog, RelationId table, Privilege... privileges) {
    return Stream.of(privileges).map(privilege -> new Need(privilege, catalog.get(table)));
  }

  public static Needs toRead(List<Relation> named, Catalog catalog) {
    List<Need> own =
        named.stream()
            .filter(each -> CatalogSchema.find(each.id()).isEmpty())
            .map(each ->
                new Need(
                    each instanceof Relation.SqlFunction ? Privilege.USAGE : Privilege.SELECT,
                    each))
            .toList();
    List<Link> links = new ArrayList<>();
    Map<RelationId, Relation> behind = new LinkedHashMap<>();
    Set<RelationId> seen = new HashSet<>();
    Deque<Relation> open = new ArrayDeque<>(named);
    while (!open.isEmpty()) {
      Relation view = open.remove();
      if (seen.add(view.id()) && view.id().value() >= Catalog.FIRST_USER_ID) {
        for (Relation input : inputsOf(view, catalog)) {
          if (!view.header().owner().isBuiltIn()) {
            links.add(new Link(view, input));
          }
          behind.put(input.id(), input);
          open.add(input);
        }
      }
    }
    return new Needs(
        Permissions.of(catalog), own, List.copyOf(links), List.copyOf(behind.values()));
  }

  /** Returns the relations whose rows a definition names. */
  static List<Relation> inputsOf(Relation relation, Catalog catalog) {
    return relation instanceof Relation.Derived view
        ? view.definition().inputs().stream()
            .flatMap(input -> catalog.find(input.relation()).stream())
            .filter(input -> !(input instanceof Relation.SqlFunction))
            .toList()
        : List.of();
  }

  /** Returns what it takes to read the relations that have the same names in another catalog. */
  public Needs byNameIn(Catalog other) {
    return toRead(
        own.stream().flatMap(need -> other.find(need.relation.qualifiedName()).stream()).toList(),
        other);
  }

  /** Returns those for the names that another catalog lacks. */
  public Needs unnamedIn(Catalog other) {
    return new Needs(
        then,
        own.stream().filter(need -> other.find(need.relation.qualifiedName()).isEmpty()).toList(),
        List.of(),
        List.of());
  }

  /** Returns each by itself, but for those that are only about relations which fail a test. */
  Stream<Needs> each(Predicate<Relation> wanted) {
    return Stream.concat(
        own.stream()
            .filter(need -> wanted.test(need.relation))
            .map(need -> new Needs(then, List.of(need), List.of(), List.of())),
        links.stream()
            .filter(link -> wanted.test(link.view) || wanted.test(link.input))
            .map(link -> new Needs(then, List.of(), List.of(link), List.of())));
  }
}
