package io.tidemark.dataflow;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.budget.WorkClock;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.logged.IndexAhead;
import io.tidemark.dataflow.logged.LoggedWindow;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.window.WindowOperator;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.Budget;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.RowCodec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One window's operator on a shard of its own, whose epochs can be rolled back. */
final class WindowShard implements ShardWriter {
  /**
   * Time passes only as chunks are read, and an epoch has time for one for so many of its bytes.
   */
  private static final int BYTES_PER_CHUNK = 256;

  private static final long CHUNK_NANOS = 5_000_000;

  final HeapShard shard = new HeapShard();
  final Map<ByteBuffer, Long> output = new HashMap<>();
  final OperatorNode.Windowing node;
  boolean isBehind;

  /** How many chunks have been read, and how many rows the output has taken. */
  long readChunks;

  long outputRows;
  long putBytes;

  private final Engine engine;
  private final Pipeline shown;
  private final TableId log;
  private final boolean isLogged;
  private final Deque<Deque<Runnable>> undoing = new ArrayDeque<>();
  private EpochScheduler scheduler;
  private WindowOperator trees;
  private LoggedWindow logged;
  private LeaderMemory inherited;
  private long epoch;
  private long epochNanos;

  WindowShard(String query, boolean isLogged) {
    this.isLogged = isLogged;
    engine =
        new Engine(1, 1)
            .compileWith(isLogged ? Optimization.ALL : List.of())
            .create(
                RandomWindows.SOURCES
                    + "CREATE MATERIALIZED VIEW v WITH (late_events = 'skip') AS "
                    + query);
    List<OperatorNode> nodes =
        new ViewGraphs(engine.catalog(), 1).of((Relation.View) engine.relation("v")).nodes();
    node = (OperatorNode.Windowing) nodes.getFirst();
    shown = nodes.get(1).edges().getFirst().pipeline();
    log = ViewGraph.windowLogTable(node.table());
    limit(1 << 30, 1 << 30);
  }

  /** Goes on in another lane, with bounds for the work of an epoch and for a revision. */
  void limit(long stageBytes, long revisedBytes) {
    scheduler =
        new EpochScheduler(stageBytes, new WorkClock(() -> readChunks * CHUNK_NANOS, () -> 0));
    epochNanos = stageBytes / BYTES_PER_CHUNK * CHUNK_NANOS;
    trees =
        new WindowOperator(
            node.window(),
            node.input().key(),
            node.limitsRise(),
            isLogged,
            node.tables(),
            new TurnBudget(scheduler, node.table().relation()),
            (_, _, error) -> {
              throw error;
            });
    logged =
        !isLogged
            ? null
            : new LoggedWindow(
                node.window(),
                node.input().key(),
                node.logged(),
                log,
                trees,
                scheduler,
                node.table().relation(),
                revisedBytes);
  }

  /** Runs an epoch with the events of both sources. Its time and its watermark are in seconds. */
  void process(List<RandomWindows.Event> a, List<RandomWindows.Event> b, long now, long watermark) {
    Records records = new Records();
    for (Edge edge : node.edges()) {
      Relation source = engine.catalog().get(((Edge.Events) edge.origin()).source());
      List<List<String>> events =
          (source.name().equals("a") ? a : b).stream().map(RandomWindows.Event::values).toList();
      Batch rows =
          new PipelineRunner(edge.pipeline()).run(Rows.toBatch(source.types(), events, null));
      CountedRows codec = new CountedRows(node.input().types(), node.input().key());
      // Equal rows become one with a weight.
      codec.sum(codec.encodeRows(rows), codec.encodeWeights(rows));
      int[] all = IntStream.range(0, codec.summedRows().size).toArray();
      records.keys.gather(codec.summedRows(), all, all.length);
      records.values.gather(codec.summedCounts(), all, all.length);
    }
    boolean wasBehind = isBehind;
    undoing.add(new ArrayDeque<>(List.of(() -> isBehind = wasBehind)));
    scheduler.beginEpoch(epochNanos);
    scheduler.enter();
    isBehind =
        isLogged
            ? logged.process(
                records,
                new LoggedWindow.Turn(0, this, ++epoch, micros(now), micros(watermark), this::take))
            : trees.process(records, isBehind, Long.MIN_VALUE, this, this::take);
    scheduler.leave();
  }

  private static long micros(long second) {
    return second == Long.MIN_VALUE
        ? second
        : (RandomWindows.START.getEpochSecond() + second) * 1_000_000;
  }

  private void take(Batch results) {
    Batch rows = new PipelineRunner(shown).run(results);
    BytesVector encoded = new BytesVector();
    RowCodec.of(shown.types()).encode(rows, encoded);
    outputRows += results.size();
    for (int row = 0; row < rows.size(); row++) {
      ByteBuffer key = ByteBuffer.wrap(encoded.bytes(row));
      long weight = rows.weight(row);
      output.merge(key, weight, (a, b) -> a + b == 0 ? null : a + b);
      undoing.getLast().push(() -> output.merge(key, -weight, (a, b) -> a + b == 0 ? null : a + b));
    }
  }

  /** Builds an index as a follower would, from the log as it is now. */
  LeaderMemory buildAhead() {
    LeaderMemory memory = new LeaderMemory(new Budget(1L << 32));
    IndexAhead index =
        new IndexAhead(node.window(), node.input().key(), node.logged(), log, this, memory);
    while (index.step()) {}
    return memory;
  }

  /** Goes on with that in place of its own. */
  void leadWith(LeaderMemory memory) {
    inherited = memory;
  }

  void rollBack(int epochs) {
    for (int i = 0; i < epochs; i++) {
      undoing.removeLast().forEach(Runnable::run);
    }
  }

  int logBytes() {
    return bytesOf(log);
  }

  boolean hasTrees() {
    return bytesOf(node.table()) > 0;
  }

  long indexBytes() {
    try (LeaderMemory memory = shard.openLeaderMemory(log)) {
      return memory.heldBytes();
    }
  }

  private int bytesOf(TableId table) {
    Records all = new Records();
    shard.scan(table, KeyRange.ALL, null, Integer.MAX_VALUE, all.keys, all.values);
    return all.values.used;
  }

  @Override
  public void put(TableId table, BytesVector keys, BytesVector values) {
    putBytes += values.used;
    Records old = new Records();
    old.keys.gather(keys, IntStream.range(0, keys.size).toArray(), keys.size);
    shard.get(table, old.keys, old.values);
    undoing.getLast().push(() -> shard.put(table, old.keys, old.values));
    shard.put(table, keys, values);
  }

  @Override
  public void get(TableId table, BytesVector keys, BytesVector values) {
    readChunks += table.equals(log) && keys.data[keys.starts[0]] != 0 ? 1 : 0;
    shard.get(table, keys, values);
  }

  @Override
  public int scan(
      TableId table,
      KeyRange range,
      byte[] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    return shard.scan(table, range, after, limit, keys, values);
  }

  @Override
  public long approximateRows(TableId table) {
    return shard.approximateRows(table);
  }

  @Override
  public LeaderMemory openLeaderMemory(TableId table) {
    return inherited == null ? shard.openLeaderMemory(table) : inherited.claim();
  }
}
