package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.query.operator.Futures;
import io.tidemark.query.planning.Explanations;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.query.spill.SpillDisk;
import io.tidemark.query.spill.Workspace;
import io.tidemark.query.write.Transaction;
import io.tidemark.query.write.Upload;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.sql.bind.BoundStatement;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs SQL text as a gateway would. Parameters are text, and rows are values joined by bars. */
public final class Client {
  final FakeAccess access;
  final Database database;
  List<RelationStatus> errors = List.of();
  QueryMemory memory = QueryMemory.DETACHED;
  List<SqlType> declaredTypes = List.of();
  LongConsumer writeMemory = _ -> {};

  public Client(Database database) {
    this.database = database;
    this.access = new FakeAccess(database, () -> memory);
  }

  /** Has operators divide their rows into parts of this size, whose jobs run in any order. */
  void spillTo(SpillDisk disk, long partBytes) {
    memory = memory.with(new Workspace(disk, access::defer, 2, partBytes));
  }

  /** Returns another client, whose operators spill beyond so many bytes. */
  Client spilling(long partBytes) {
    Client other = new Client(database);
    other.spillTo(new SpillDisk(new SimulatedDisk(1).root()), partBytes);
    return other;
  }

  /** A query that can run many times. */
  record Prepared(PreparedQuery query, BoundStatement bound) {}

  static SqlState failureOf(Runnable action) {
    return catchThrowableOfType(SqlException.class, action::run).state();
  }

  Prepared prepare(String sql) {
    BoundStatement bound = bind(sql);
    if (bound.statement() instanceof Statement.Explain explain) {
      bound = new BoundStatement(Explanations.of(explain, database.catalog()), List.of());
    }
    Rel plan = ((Statement.Query) bound.statement()).plan();
    return new Prepared(new PlannedQuery(plan, database.catalog()), bound);
  }

  Cursor open(Prepared prepared, String... parameters) {
    return prepared.query().open(context(prepared.bound(), access, parameters));
  }

  public List<String> query(String sql, String... parameters) {
    return query(prepare(sql), parameters);
  }

  List<String> query(Prepared prepared, String... parameters) {
    List<SqlType> types = ((Statement.Query) prepared.bound().statement()).plan().types();
    List<String> lines = new ArrayList<>();
    try (Cursor cursor = open(prepared, parameters)) {
      for (Batch rows = nextBatch(cursor); rows != null; rows = nextBatch(cursor)) {
        assertThat(rows.weights()).isNull();
        for (int row = 0; row < rows.size(); row++) {
          lines.add(format(types, rows, row));
        }
      }
    }
    return lines;
  }

  /** Returns the next rows, or null at the end. */
  Batch nextBatch(Cursor cursor) {
    Step step = cursor.next();
    while (step instanceof Step.Wait(CompletableFuture<?> ready)) {
      access.deliverUntil(ready);
      step = cursor.next();
    }
    return step instanceof Step.Rows(Batch rows) ? rows : null;
  }

  long write(String sql, String... parameters) {
    return database.commit(request(sql, parameters));
  }

  byte[] request(String sql, String... parameters) {
    return request(Upload.none(), sql, parameters);
  }

  byte[] request(Upload upload, String sql, String... parameters) {
    BoundStatement bound = bind(sql);
    return await(
        Transaction.autocommit(
            (Statement.Write) bound.statement(),
            database.catalog(),
            context(bound, access, parameters),
            access::defer,
            _ -> {},
            upload));
  }

  byte[] deleteByKeys(String sql) {
    BoundStatement bound = bind(sql);
    return await(
        Transaction.deleteByKeys(
            (Statement.Delete) bound.statement(),
            database.catalog(),
            context(bound, access),
            access::defer));
  }

  /** Returns the request of an UPDATE or DELETE that finds its rows as a query does. */
  byte[] scan(Upload upload, String sql) {
    BoundStatement bound = bind(sql);
    return await(
        Transaction.scan(
            (Statement.Write) bound.statement(),
            database.catalog(),
            context(bound, access),
            access::defer,
            writeMemory,
            upload));
  }

  long write(Transaction transaction, String sql, String... parameters) {
    return await(start(transaction, sql, parameters));
  }

  void writeReturning(Transaction transaction, String sql) {
    BoundStatement bound = bind(sql);
    await(
            transaction.execute(
                (Statement.Write) bound.statement(),
                bound.returning(),
                database.catalog(),
                context(bound, access),
                access::defer))
        .close();
  }

  CompletableFuture<Long> start(Transaction transaction, String sql, String... parameters) {
    BoundStatement bound = bind(sql);
    return transaction.execute(
        (Statement.Write) bound.statement(),
        database.catalog(),
        context(bound, access, parameters),
        access::defer);
  }

  QueryContext context(BoundStatement bound, ShardAccess shards, String... parameters) {
    Vector[] values = new Vector[parameters.length];
    Arrays.setAll(values, i -> TextFormat.parse(bound.parameterTypes().get(i), parameters[i]));
    return new QueryContext(
        values, shards, database.epoch(), Database.TIME_MICROS, errors, this::oneRowOfNulls);
  }

  private CompletableFuture<Batch> oneRowOfNulls(Relation.Virtual table) {
    Vector[] columns = Batch.vectorsOf(table.types());
    Arrays.stream(columns).forEach(Vector::addNull);
    return CompletableFuture.supplyAsync(() -> new Batch(columns, 1), access::defer);
  }

  private <T> T await(CompletableFuture<T> future) {
    access.deliverUntil(future);
    return Futures.resultOf(future);
  }

  private BoundStatement bind(String sql) {
    return ParsedStatement.parseAll(sql).getFirst().bind(database.catalog(), declaredTypes);
  }

  static String format(List<SqlType> types, Batch rows, int row) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> String.valueOf(TextFormat.format(types.get(i), rows.column(i), row)))
        .collect(Collectors.joining("|"));
  }
}
