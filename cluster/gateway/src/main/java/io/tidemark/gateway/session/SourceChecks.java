package io.tidemark.gateway.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the connectors say about DDL on sources.
 *
 * @param validate throws if a source's options are wrong
 * @param completeColumns returns a source with what only its connector knows of the new columns,
 *     which begin at the given position
 * @param executor runs both, which may block
 */
public record SourceChecks(
    Consumer<Relation.Source> validate,
    BiFunction<Relation.Source, Integer, Relation.Source> completeColumns,
    Executor executor) {
  /** Returns the DDL as it is to be committed, or fails. */
  CompletableFuture<Statement.Ddl> apply(Statement.Ddl ddl) {
    return ddl.parts().stream().allMatch(part -> sourceOf(part) == null)
        ? completedFuture(ddl)
        : CompletableFuture.supplyAsync(() -> checked(ddl), executor);
  }

  private Statement.Ddl checked(Statement.Ddl ddl) {
    if (ddl instanceof Statement.Steps steps) {
      return steps.with(
          steps.steps().stream().map(step -> step.with(checked(step.ddl()))).toList());
    }
    Relation.Source source = sourceOf(ddl);
    if (source == null) {
      return ddl;
    }
    validate.accept(source);
    return ddl instanceof Statement.AddColumns(_, int width)
        ? new Statement.AddColumns(completeColumns.apply(source, width), width)
        : ddl;
  }

  private static Relation.@Nullable Source sourceOf(Statement.Ddl ddl) {
    return switch (ddl) {
      case Statement.Create(Relation.Source source, _, _) -> source;
      case Statement.AddColumns(Relation.Source source, _) -> source;
      case Statement.ReconnectSource change -> change.source();
      default -> null;
    };
  }
}
