package io.tidemark.query;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.budget.WorkClock;
import io.tidemark.dataflow.compiler.NewViews;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.lane.DataflowPlan;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.query.write.Requests;
import io.tidemark.query.write.Transaction;
import io.tidemark.runtime.TimeSlice;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A catalog and its shards, with one thread that applies writes and keeps the views up to date. */
public final class Database {
  static final long TIME_MICROS = 1_800_000_000_000_000L;

  final ShardRequests requests = Requests.create(QueryMemory.DETACHED);
  private final List<? extends ShardWriter> shards;
  private Catalog catalog = Catalog.EMPTY;
  private DataflowPlan plan;
  private Dataflow dataflow;
  private int firstNewId;
  private SqlException blocked;
  private long epoch;
  private WorkClock clock = WorkClock.STILL;

  Database(List<? extends ShardWriter> shards) {
    this.shards = shards;
  }

  public static Database onHeap(int shardCount) {
    return new Database(Stream.generate(HeapShard::new).limit(shardCount).toList());
  }

  /** Lets time pass for the views that are created from now on. */
  Database withFastClock() {
    AtomicLong seconds = new AtomicLong();
    clock = new WorkClock(() -> seconds.incrementAndGet() * 1_000_000_000, TimeSlice::cpuNanos);
    return this;
  }

  public static String example(String file) {
    try {
      return Files.readString(Path.of("../../examples/marrowgate", file))
          .replace(":'brokers'", "'localhost:9092'");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Catalog catalog() {
    return catalog;
  }

  long epoch() {
    return epoch;
  }

  List<? extends ShardWriter> shards() {
    return shards;
  }

  Relation relation(String name) {
    return catalog.find(name).orElseThrow();
  }

  public Database create(String script) {
    for (ParsedStatement statement : ParsedStatement.parseAll(script)) {
      Statement.Ddl bound = (Statement.Ddl) statement.bind(catalog, List.of()).statement();
      // As in a cluster, writers and readers must go by one stored graph.
      Statement.Create create = (Statement.Create) NewViews.compile(bound, catalog, shards.size());
      catalog = catalog.adding(create.relation());
      catalog.builds().forEach(build -> catalog = catalog.publishing(build));
    }
    plan = DataflowPlan.of(catalog, shards.size(), Map.of(), clock, null);
    dataflow = plan.newDataflow();
    runEpoch();
    return this;
  }

  void define(Catalog other) {
    catalog = other;
  }

  void drop(String name) {
    List<Relation> relations = new ArrayList<>(catalog.userRelations());
    relations.remove(relation(name));
    catalog = new Catalog(catalog.version() + 1, catalog.nextId(), relations);
  }

  /** Feeds a source events whose fields are separated by commas. */
  void ingest(String source, Stream<String> events) {
    List<SqlType> types = relation(source).types();
    Vector[] columns = Batch.vectorsOf(types);
    for (String event : events.toList()) {
      String[] fields = event.split(",", -1);
      for (int i = 0; i < columns.length; i++) {
        TextFormat.parse(types.get(i), fields[i], columns[i]);
      }
    }
    ingest(source, new Batch(columns, columns[0].size));
  }

  void ingest(String source, Batch events) {
    dataflow.ingest(relation(source).id(), events, _ -> true);
    runEpoch();
  }

  /** Runs a request in an epoch of its own, and returns its row count. */
  long commit(byte[] request) {
    byte[] result =
        requests.write(
            request,
            catalog,
            shards.get(Dataflow.SINGLETON_SHARD),
            epoch + 1,
            (table, changes) ->
                dataflow.tableChanged(
                    table, changes, shards.getFirst(), new Dataflow.EpochContext(0, this::phase)));
    runEpoch();
    return Transaction.rowCount(result);
  }

  /** Says why no view can take changes, or with null that all can. */
  void block(SqlException why) {
    blocked = why;
  }

  /** Runs an epoch with some writes in it. */
  void runEpoch(List<RelationStatus> notes, long timeMicros, Consumer<WriteTarget> writes) {
    writes.accept(
        new WriteTarget(
            catalog,
            shards.getFirst(),
            epoch + 1,
            epoch,
            timeMicros,
            new WriteTarget.Listener() {
              @Override
              public void changed(RelationId table, Batch rows) {
                Dataflow.EpochContext context = new Dataflow.EpochContext(0, Database.this::phase);
                dataflow.tableChanged(table, rows, shards.getFirst(), context);
              }

              @Override
              public RowCost costOf(RelationId table) {
                return dataflow.costOf(table);
              }

              @Override
              public BitSet columnsReadByViews(RelationId table) {
                return dataflow.columnsReadByViews(table);
              }

              @Override
              public SqlException whyBlocked(RelationId table) {
                return blocked;
              }

              @Override
              public void note(TableLock change) {
                notes.add(change);
              }
            }));
    runEpoch();
  }

  /** Runs a write whose views fail once its rows have been stored. */
  void commitWithFailingViews(byte[] request) {
    requests.write(
        request,
        catalog,
        shards.get(Dataflow.SINGLETON_SHARD),
        epoch + 1,
        (_, _) -> {
          throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "too large");
        });
  }

  private void runEpoch() {
    Dataflow.EpochContext context = new Dataflow.EpochContext(++epoch, this::phase);
    Map<List<Integer>, List<byte[]>> parcels = new HashMap<>();
    for (int stage = 1; stage <= plan.lastStage(); stage++) {
      for (Dataflow.Parcel parcel : dataflow.flush().parcels()) {
        parcels
            .computeIfAbsent(List.of(parcel.stage(), parcel.shard()), _ -> new ArrayList<>())
            .add(parcel.rows());
      }
      for (int shard = 0; shard < shards.size(); shard++) {
        dataflow.runStage(
            stage,
            shard,
            parcels.getOrDefault(List.of(stage, shard), List.of()),
            shards.get(shard),
            context);
      }
    }
    firstNewId = catalog.nextId();
  }

  @SuppressWarnings("UnusedVariable") // All shards load in the same epoch.
  private Dataflow.Phase phase(RelationId view, int shard) {
    return view.value() >= firstNewId ? Dataflow.Phase.LOADING : Dataflow.Phase.LIVE;
  }

  /** Runs one request in an epoch of its own. */
  WriteResult send(byte[] request, long timeMicros, WriteAdmission admission) {
    AtomicReference<byte[]> result = new AtomicReference<>();
    runEpoch(
        new ArrayList<>(),
        timeMicros,
        target -> result.set(requests.write(request, null, target, admission)));
    return WriteResult.of(result.get());
  }
}
