package io.tidemark.gateway.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.source.FileCopies;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the connectors say about DDL on sources and sinks, and do for COPY.
 *
 * @param validate throws if a source's or a sink's options are wrong
 * @param completeColumns returns a source with what only its connector knows of the new columns,
 *     which begin at the given position
 * @param databases has what sources of PostgreSQL need
 * @param executor runs all these, which may block
 */
public record SourceChecks(
    Consumer<Relation> validate,
    BiFunction<Relation.Source, Integer, Relation.Source> completeColumns,
    FileCopies files,
    @Nullable Databases databases,
    Executor executor) {
  /** What DDL has to ask or tell a source's PostgreSQL. */
  public interface Databases {
    /** Returns the table with its columns and its key, or throws why it cannot be followed. */
    Relation.SourceTable describe(Relation.Source source, Relation.SourceTable table);

    /** Returns a new source with a slot to its name, or throws why it could not be read. */
    Relation.Source admit(Relation.Source source);

    /** Drops the slot of a source that is gone, if its server answers. */
    void release(Relation.Source source, String server);
  }

  /** Makes the checks of a node that reaches no PostgreSQL. */
  public SourceChecks(
      Consumer<Relation> validate,
      BiFunction<Relation.Source, Integer, Relation.Source> completeColumns,
      FileCopies files,
      Executor executor) {
    this(validate, completeColumns, files, null, executor);
  }

  /** Asks its source's PostgreSQL for the columns of a new table. */
  public CompletableFuture<Relation.SourceTable> describe(
      Relation.SourceTable table, Catalog catalog) {
    Relation.Source source = (Relation.Source) catalog.get(table.source());
    return CompletableFuture.supplyAsync(
        () -> requireNonNull(databases).describe(source, table), executor);
  }

  /** Drops the slots of the sources that only the first catalog has. The leader tries that too. */
  CompletableFuture<?> release(
      Catalog before, Catalog after, Function<RelationId, String> servers) {
    List<Relation.Source> gone =
        before.sources().stream()
            .filter(source -> SlotOptions.areIn(source) && after.find(source.id()).isEmpty())
            .filter(source ->
                after.sources().stream()
                    .noneMatch(other ->
                        SlotOptions.areIn(other)
                            && SlotOptions.of(source).isNamedLike(SlotOptions.of(other))))
            .toList();
    return gone.isEmpty()
        ? completedFuture(null)
        : CompletableFuture.runAsync(
            () ->
                gone.forEach(source ->
                    requireNonNull(databases).release(source, servers.apply(source.id()))),
            executor);
  }

  /**
   * Returns the DDL as it is to be committed, or fails.
   *
   * @param after the catalog that its transaction leaves, or else the one before
   */
  CompletableFuture<Statement.Ddl> apply(Statement.Ddl ddl, Catalog before, Catalog after) {
    return ddl.parts().stream().allMatch(part -> connectedBy(part) == null)
        ? completedFuture(ddl)
        : CompletableFuture.supplyAsync(() -> checked(ddl, before, after), executor);
  }

  private Statement.Ddl checked(Statement.Ddl ddl, Catalog before, Catalog after) {
    if (ddl instanceof Statement.Steps steps) {
      return steps.with(
          steps.steps().stream()
              .map(step -> step.with(checked(step.ddl(), before, after)))
              .toList());
    }
    Relation connected = connectedBy(ddl);
    if (connected == null) {
      return ddl;
    }
    validate.accept(connected);
    return switch (ddl) {
      case Statement.Create(Relation.Source source, var ifNotExists, _)
          when SlotOptions.areIn(source) ->
          // The one that has the name may have the slot too.
          new Statement.Create(
              before
                      .find(source.qualifiedName())
                      .filter(old -> after.find(old.id()).isPresent())
                      .isPresent()
                  ? SlotOptions.owned(source, SlotOptions.newOwner())
                  : requireNonNull(databases).admit(source),
              ifNotExists,
              false);
      case Statement.AddColumns(Relation.Source source, int width) ->
          new Statement.AddColumns(completeColumns.apply(source, width), width);
      case Statement.Create(Relation.Source source, var ifNotExists, var orReplace) ->
          new Statement.Create(completeColumns.apply(source, 0), ifNotExists, orReplace);
      default -> ddl;
    };
  }

  private static @Nullable Relation connectedBy(Statement.Ddl ddl) {
    return switch (ddl) {
      case Statement.Create(Relation.Source source, _, _) -> source;
      case Statement.AddColumns(Relation.Source source, _) -> source;
      case Statement.WidenColumns(Relation.Source source, _, _, _) -> source;
      case Statement.ReconnectSource change -> change.source();
      case Statement.Create(Relation.View view, _, _) when view.isSink() -> view;
      case Statement.AlterSink change -> change.altered();
      default -> null;
    };
  }
}
