package io.tidemark.simulation;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.CatalogChanges;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.protocol.Command;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.Step;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.query.write.TablesRead;
import io.tidemark.query.write.Transaction;
import io.tidemark.query.write.Upload;
import io.tidemark.router.Cluster;
import io.tidemark.router.Permit;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Loop;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs SQL through one gateway process, on a loop of that process. Its futures die with it. */
final class Session {
  /** Parsing would otherwise take most of a run's time. */
  private static final Map<String, ParsedStatement> PARSED = new ConcurrentHashMap<>();

  private final Cluster cluster;
  private final Loop loop;
  private final List<Runnable> starting = new ArrayList<>();
  private final Map<List<Object>, Prepared> prepared = new HashMap<>();

  private record Prepared(PreparedQuery query, List<Column> columns) {}

  Session(Cluster cluster, Loop loop) {
    this.cluster = cluster;
    this.loop = loop;
  }

  /** Pins an epoch as an administrator may. */
  CompletableFuture<Void> pin(Snapshot epoch) {
    return epoch
        .whyUnfinished()
        .<CompletableFuture<Void>>map(CompletableFuture::failedFuture)
        .orElseGet(() -> cluster().pin(epoch, Command.Pin.MAX_EPOCHS, null));
  }

  Cluster cluster() {
    return cluster;
  }

  CompletableFuture<Snapshot> latest() {
    CompletableFuture<Snapshot> result = new CompletableFuture<>();
    loop.execute(() ->
        cluster.confirm(
            loop,
            new Cluster.Confirmation() {
              @Override
              public void confirmed(Snapshot snapshot) {
                result.complete(snapshot);
              }

              @Override
              public void failed(SqlException cause) {
                result.completeExceptionally(cause);
              }
            }));
    return result;
  }

  CompletableFuture<Void> define(String sql) {
    return define(sql, new CompletableFuture<>());
  }

  CompletableFuture<Void> define(String sql, CompletableFuture<?> cancel) {
    return latest()
        .thenCompose(snapshot -> cluster.execute((Statement.Ddl) bind(sql, snapshot), cancel));
  }

  /** Commits statements together that add no relation. */
  CompletableFuture<Void> alterTogether(String... statements) {
    return latest()
        .thenCompose(snapshot -> {
          Catalog catalog = snapshot.catalog();
          List<Statement.Step> steps = new ArrayList<>();
          for (String sql : statements) {
            Statement.Ddl ddl = (Statement.Ddl) bind(sql, catalog);
            steps.addAll(Statement.Steps.around(ddl).steps());
            catalog = CatalogChanges.apply(catalog, ddl, List.of());
          }
          return cluster.execute(
              new Statement.Steps(snapshot.epoch(), steps, false), new CompletableFuture<>());
        });
  }

  /** Commits DDL and then inserts of constants as one transaction. */
  CompletableFuture<Void> commit(
      Snapshot snapshot,
      long token,
      List<String> ddl,
      List<String> inserts,
      CompletableFuture<?> cancel) {
    Catalog catalog = snapshot.catalog();
    List<Statement.Step> steps = new ArrayList<>();
    for (String sql : ddl) {
      Statement.Ddl statement = (Statement.Ddl) bind(sql, catalog);
      Catalog after = Transactions.applyAtOnce(catalog, statement, List.of());
      steps.addAll(
          statement instanceof Statement.Steps several
              ? several.steps()
              : List.of(Transactions.step(catalog, statement, after)));
      catalog = after;
    }
    Catalog defined = catalog;
    Transaction writes = Transaction.begin(_ -> {}, Upload.none(), new TablesRead());
    Snapshot.Hold hold = snapshot.hold();
    CompletableFuture<?> written = CompletableFuture.completedFuture(true);
    for (String sql : inserts) {
      written =
          written.thenCompose(_ ->
              writes.execute(
                  (Statement.Write) bind(sql, defined), defined, context(snapshot), loop));
    }
    return written
        .whenComplete((_, _) -> hold.close())
        .thenCompose(_ ->
            cluster.commit(
                new Statement.Steps(token, steps, true),
                ids -> {
                  writes.follow(snapshot.catalog(), defined);
                  writes.retarget(ids);
                  return CompletableFuture.completedFuture(writes.request());
                },
                Permit.LASTING,
                cancel,
                Duration.ZERO));
  }

  CompletableFuture<Long> write(String sql, long parameter) {
    return write(sql, parameter, new CompletableFuture<>());
  }

  CompletableFuture<Long> write(String sql, long parameter, CompletableFuture<?> cancel) {
    return upload(sql, parameter)
        .thenCompose(request -> cluster.write(request, cancel, Duration.ZERO))
        .thenApply(Transaction::rowCount);
  }

  /** Does all of a write but its commit, and returns the request for that. */
  CompletableFuture<byte[]> upload(String sql, long parameter) {
    LongVector value = new LongVector();
    value.add(parameter);
    return latest()
        .thenCompose(snapshot ->
            Transaction.autocommit(
                (Statement.Write) bind(sql, snapshot),
                snapshot.catalog(),
                context(snapshot, value),
                loop,
                _ -> {},
                new Upload(cluster::write)));
  }

  /** Returns the rows, sorted, each as its values joined by spaces. */
  CompletableFuture<List<String>> query(String sql, Snapshot snapshot) {
    return query(sql, snapshot, snapshot.errors());
  }

  /** Also reads the views whose sources are apart, which must be right for their offsets too. */
  CompletableFuture<List<String>> audit(String sql, Snapshot snapshot) {
    return query(
        sql,
        snapshot,
        snapshot.errors().stream().filter(error -> !(error instanceof Skewed)).toList());
  }

  private CompletableFuture<List<String>> query(
      String sql, Snapshot snapshot, List<RelationStatus> errors) {
    Prepared plan =
        prepared.computeIfAbsent(
            List.of(sql, snapshot.catalog().version()),
            _ -> {
              Statement.Query query = (Statement.Query) bind(sql, snapshot);
              return new Prepared(
                  PreparedQuery.prepare(query, snapshot.catalog()), query.columns());
            });
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    starting.add(() -> {
      try {
        pull(plan.query.open(context(snapshot, errors)), plan.columns, new ArrayList<>(), result);
      } catch (SqlException e) {
        result.completeExceptionally(e);
      }
    });
    loop.execute(this::startQueries);
    return result;
  }

  /** Queries that wait together start together, as in a gateway's round. */
  private void startQueries() {
    List<Runnable> round = List.copyOf(starting);
    starting.clear();
    cluster.gatheringReads(() -> round.forEach(Runnable::run));
  }

  private void pull(
      Cursor cursor,
      List<Column> columns,
      List<String> rows,
      CompletableFuture<List<String>> result) {
    try {
      Step step = cursor.next();
      for (; step instanceof Step.Rows(Batch batch); step = cursor.next()) {
        IntStream.range(0, batch.size())
            .mapToObj(row -> text(batch, columns, row))
            .forEach(rows::add);
      }
      if (step instanceof Step.Wait(CompletableFuture<?> ready)) {
        var _ =
            ready.whenComplete((_, _) -> loop.execute(() -> pull(cursor, columns, rows, result)));
        return;
      }
      cursor.close();
      result.complete(rows.stream().sorted().toList());
    } catch (SqlException e) {
      cursor.close();
      result.completeExceptionally(e);
    }
  }

  static String text(Batch batch, List<Column> columns, int row) {
    return IntStream.range(0, columns.size())
        .mapToObj(i ->
            batch.column(i).isNull(row)
                ? "null"
                : TextFormat.format(columns.get(i).type(), batch.column(i), row))
        .collect(Collectors.joining(" "));
  }

  static Statement bind(String sql, Snapshot snapshot) {
    return bind(sql, snapshot.catalog());
  }

  private static Statement bind(String sql, Catalog catalog) {
    List<SqlType> parameters = sql.contains("$1") ? List.of(SqlType.BIGINT) : List.of();
    return PARSED
        .computeIfAbsent(sql, text -> ParsedStatement.parseAll(text).getFirst())
        .bind(catalog, parameters)
        .statement();
  }

  private static QueryContext context(Snapshot snapshot, Vector... parameters) {
    return context(snapshot, snapshot.errors(), parameters);
  }

  private static QueryContext context(
      Snapshot snapshot, List<RelationStatus> errors, Vector... parameters) {
    return new QueryContext(
            parameters, snapshot, snapshot.epoch(), snapshot.timeMicros(), errors, snapshot::rows)
        .withIsPinned(snapshot.isPinned());
  }
}
