package io.tidemark.gateway.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.source.FileCopies;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the connectors say about DDL on sources and sinks, and do for COPY.
 *
 * @param validate throws if a source's or a sink's options are wrong
 * @param completeColumns returns a source with what only its connector knows of the new columns,
 *     which begin at the given position
 * @param executor runs their calls, which may block
 */
public record SourceChecks(
    Consumer<Relation> validate,
    BiFunction<Relation.Source, Integer, Relation.Source> completeColumns,
    FileCopies files,
    Executor executor) {
  /** Returns the DDL as it is to be committed, or fails. */
  CompletableFuture<Statement.Ddl> apply(Statement.Ddl ddl) {
    return ddl.parts().stream().allMatch(part -> connectedBy(part) == null)
        ? completedFuture(ddl)
        : CompletableFuture.supplyAsync(() -> checked(ddl), executor);
  }

  private Statement.Ddl checked(Statement.Ddl ddl) {
    if (ddl instanceof Statement.Steps steps) {
      return steps.with(
          steps.steps().stream().map(step -> step.with(checked(step.ddl()))).toList());
    }
    Relation connected = connectedBy(ddl);
    if (connected == null) {
      return ddl;
    }
    validate.accept(connected);
    return switch (ddl) {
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
      case Statement.WidenColumns change -> change.source();
      case Statement.ReconnectSource change -> change.source();
      case Statement.Create(Relation.View view, _, _) when view.isSink() -> view;
      case Statement.AlterSink change -> change.altered();
      default -> null;
    };
  }
}
