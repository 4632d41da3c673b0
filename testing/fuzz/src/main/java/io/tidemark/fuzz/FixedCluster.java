package io.tidemark.fuzz;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.write.Requests;
import io.tidemark.router.AdvisoryLock;
import io.tidemark.router.Cluster;
import io.tidemark.router.Cluster.Confirmation;
import io.tidemark.router.Permit;
import io.tidemark.router.Pressure;
import io.tidemark.router.Snapshot;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster that stays at one epoch, answers at once and forgets every change. The {@link #SAMPLES}
 * have rows, and the table {@code notes} and the source {@code clicks} have none.
 */
final class FixedCluster implements Cluster, Snapshot {
  /** A relation that PostgreSQL has too. */
  record Sample(String name, String columns, List<String> rows) {
    String definition() {
      return "CREATE TABLE %s (%s)".formatted(name, columns);
    }

    String values() {
      return rows.stream()
          .map(row -> "('" + row.replace("|", "', '") + "')")
          .collect(Collectors.joining(", ", "VALUES ", ""))
          .replace("'~'", "NULL");
    }
  }

  static final List<Sample> SAMPLES =
      List.of(
          new Sample(
              "t", "a int, b int, c text", List.of("1|1|x", "1|2|y", "2|~|x", "~|3|~", "3|0|Z z")),
          new Sample(
              "u",
              "a int, b bigint, d numeric(6, 2)",
              List.of("1|1|1.5", "2|2|~", "2|3|2.25", "4|~|-1", "~|1|0")),
          new Sample(
              "v",
              "ok bool, ts timestamptz, f float8, i interval",
              List.of("t|2026-01-31 10:30:00.5|1.5|1 mon 2:00", "f|1999-12-31|-20|-3 days")));

  static final FixedCluster INSTANCE = new FixedCluster();

  private final Map<String, Batch> rows = new HashMap<>();
  private final Catalog catalog;

  private FixedCluster() {
    List<Relation> relations = new ArrayList<>();
    for (Sample sample : SAMPLES) {
      List<Column> columns = define(sample.definition(), Catalog.EMPTY).columns();
      relations.add(
          new Relation.Virtual(
              new RelationId(1000 + relations.size()),
              RelationHeader.inPublic(sample.name()),
              columns));
      Vector[] vectors = Batch.vectorsOf(relations.getLast().types());
      for (String row : sample.rows()) {
        String[] values = row.split("\\|", -1);
        for (int i = 0; i < values.length; i++) {
          TextFormat.parse(
              columns.get(i).type(), values[i].equals("~") ? null : values[i], vectors[i]);
        }
      }
      rows.put(sample.name(), new Batch(vectors, sample.rows().size()));
    }
    Catalog known = new Catalog(1, 1000 + relations.size(), relations);
    known = known.adding(define("CREATE TABLE notes (n bigint PRIMARY KEY, label text)", known));
    catalog =
        known.adding(define("CREATE SOURCE clicks (n int, ts timestamp) WITH (a = 1)", known));
  }

  private static Relation define(String sql, Catalog catalog) {
    Statement create =
        ParsedStatement.parseAll(sql).getFirst().bind(catalog, List.of()).statement();
    return ((Statement.Create) create).relation();
  }

  @Override
  public Snapshot newest() {
    return this;
  }

  @Override
  public void confirm(Executor executor, Confirmation callback) {
    executor.execute(() -> callback.confirmed(this));
  }

  @Override
  public Pressure pressure() {
    return Pressure.NONE;
  }

  @Override
  public CompletableFuture<Snapshot> pinned(long epoch) {
    return completedFuture(this);
  }

  @Override
  public CompletableFuture<Void> pin(Snapshot snapshot, int mostEpochs, @Nullable String user) {
    return CompletableFuture.allOf();
  }

  @Override
  public PinClaim claim(long epoch) {
    return new PinClaim() {
      @Override
      public boolean stands() {
        return false;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public CompletableFuture<Boolean> release(long epoch) {
    return completedFuture(true);
  }

  @Override
  public CompletableFuture<Void> execute(
      Statement.Ddl ddl, List<AdvisoryLock> held, CompletableFuture<?> cancel) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<Void> commit(
      Statement.Steps steps,
      Function<Map<RelationId, RelationId>, CompletableFuture<byte[]>> request,
      Permit permit,
      CompletableFuture<?> cancel,
      Duration lockTimeout) {
    return execute(steps, cancel)
        .thenCompose(_ -> request.apply(Map.of()))
        .thenCompose(this::write)
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<byte[]> write(
      byte[] request, Permit permit, CompletableFuture<?> cancel, Duration lockTimeout) {
    return CompletableFuture.supplyAsync(
        () ->
            Requests.create(QueryMemory.DETACHED)
                .write(request, catalog, new HeapShard(), 1, (_, _) -> {}),
        Runnable::run);
  }

  @Override
  public CompletableFuture<Boolean> administer(String verb, List<NodeId> nodes) {
    return completedFuture(true);
  }

  @Override
  public CompletableFuture<Void> waitForLsn(String source, long lsn) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> waitForOffset(
      String source, int partition, long offset, Duration age) {
    return CompletableFuture.allOf();
  }

  @Override
  public long epoch() {
    return 1;
  }

  @Override
  public long timeMicros() {
    return 1;
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public List<RelationStatus> errors() {
    return List.of();
  }

  @Override
  public Duration staleness(RelationId relation) {
    return Duration.ZERO;
  }

  @Override
  public CompletableFuture<Batch> rows(Relation.Virtual table) {
    return completedFuture(
        rows.getOrDefault(table.name(), new Batch(Batch.vectorsOf(table.types()), 0)));
  }

  @Override
  public CompletableFuture<byte[]> backupPage(int shard, byte[] position) {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] origin() {
    return new byte[0];
  }

  @Override
  public Hold hold() {
    return () -> {};
  }

  @Override
  public int shardCount() {
    return 1;
  }

  @Override
  public ShardReader local(int shard) {
    return new HeapShard();
  }

  @Override
  public CompletableFuture<byte[]> read(int shard, byte[] request, boolean bulk) {
    return CompletableFuture.failedFuture(SqlException.unsupported("a remote read"));
  }
}
