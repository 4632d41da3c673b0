package io.tidemark.gateway.session;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.query.Transaction;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits a transaction that has DDL: its statements in order, and then its writes. The cluster
 * takes them one at a time. If one fails, what the earlier ones created is dropped again. Where
 * that cannot undo them, the error is 40003, since every other error promises that nothing changed.
 */
final class DdlCommit {
  /** No catalog has a relation of this id, so a statement that names it fails. */
  private static final RelationId GONE = new RelationId(0);

  private final Services services;
  private final CompletableFuture<?> cancel;
  private final Map<RelationId, RelationId> committedIds = new HashMap<>();
  private final Deque<Statement.Drop> undo = new ArrayDeque<>();
  private boolean irreversible;

  DdlCommit(Services services, CompletableFuture<?> cancel) {
    this.services = services;
    this.cancel = cancel;
  }

  /** Applies a statement that is a transaction of its own. */
  CompletableFuture<?> apply(Statement.Ddl ddl) {
    return validate(ddl).thenCompose(_ -> services.cluster().execute(ddl, cancel));
  }

  CompletableFuture<?> commit(PendingDdl pending, @Nullable Transaction writes) {
    CompletableFuture<?> steps = Waiter.NOW;
    for (PendingDdl.Entry entry : pending.entries()) {
      steps = steps.thenCompose(_ -> validate(entry.ddl()));
    }
    for (PendingDdl.Entry entry : pending.entries()) {
      steps =
          steps
              .thenCompose(_ -> services.cluster().execute(withCommittedIds(entry.ddl()), cancel))
              .thenRun(() -> applied(entry));
    }
    if (writes != null) {
      steps = steps.thenComposeAsync(_ -> write(writes, pending.catalog()), services.background());
    }
    return steps.exceptionallyCompose(failure -> undoAndFail(Waiter.forClient(failure)));
  }

  private CompletableFuture<?> validate(Statement.Ddl ddl) {
    Relation defined =
        switch (ddl) {
          case Statement.Create create -> create.relation();
          case Statement.ReconnectSource change -> change.source();
          default -> null;
        };
    return defined instanceof Relation.Source source
        ? services.validateSource().apply(source)
        : Waiter.NOW;
  }

  private void applied(PendingDdl.Entry entry) {
    Catalog now = services.cluster().newest().catalog();
    for (Relation added : entry.added()) {
      committedIds.put(
          added.id(),
          now.find(added.name())
              .filter(found -> found.columns().equals(added.columns()))
              .map(Relation::id)
              .orElse(GONE));
    }
    // With IF NOT EXISTS, the relation may be one that somebody else has made meanwhile.
    if (entry.ddl() instanceof Statement.Create create && !create.ifNotExists()) {
      Relation relation = create.relation();
      undo.push(
          new Statement.Drop(
              Statement.ObjectKind.of(relation), List.of(relation.name()), true, false));
    } else {
      irreversible |= entry.changesCatalog();
    }
  }

  private Statement.Ddl withCommittedIds(Statement.Ddl ddl) {
    return switch (ddl) {
      case Statement.Create create ->
          new Statement.Create(
              create.relation().renumbered(this::committedId),
              create.ifNotExists(),
              create.orReplace());
      case Statement.Replace replace ->
          new Statement.Replace(
              replace.versions().stream().map(view -> view.renumbered(this::committedId)).toList(),
              replace.replaced().stream().map(this::committedId).toList(),
              replace.discards(),
              replace.repeats());
      case Statement.ReconnectSource change ->
          new Statement.ReconnectSource(change.source().renumbered(this::committedId));
      default -> ddl;
    };
  }

  private RelationId committedId(RelationId id) {
    return committedIds.getOrDefault(id, id);
  }

  private CompletableFuture<?> write(Transaction writes, Catalog afterDdl) {
    writes.retarget(table -> afterDdl.find(table).map(_ -> committedId(table)));
    return writes.isEmpty() ? Waiter.NOW : services.cluster().write(writes.request());
  }

  private <T extends @Nullable Object> CompletableFuture<T> undoAndFail(SqlException error) {
    if (irreversible || error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
      return CompletableFuture.failedFuture(Changes.afterPartialCommit(error));
    }
    CompletableFuture<?> undone = Waiter.NOW;
    for (Statement.Drop drop : undo) {
      undone = undone.thenCompose(_ -> services.cluster().execute(drop, new CompletableFuture<>()));
    }
    return undone
        .handle((_, failure) -> failure == null ? error : Changes.afterPartialCommit(error))
        .thenCompose(CompletableFuture::failedFuture);
  }
}
