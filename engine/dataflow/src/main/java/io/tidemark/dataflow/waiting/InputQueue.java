package io.tidemark.dataflow.waiting;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The records that wait for a node in one shard, in the order of their epochs. They are stored with
 * the epoch's offsets, so a node that is behind needs no history to go on.
 *
 * <p>A record's key is the number of its batch, its part and its position. The node must get the
 * records of one part together. Its value is the input, that input's number of columns, the length
 * of the record's key, that key and its value. The key {@link #HEADER} has the next batch's number
 * and the last key that was taken. An object lasts for one turn.
 */
public final class InputQueue {
  private static final byte[] HEADER = {0};
  private static final int PARTS = 1 << 30;
  private static final int PART_END = 1 + Long.BYTES + Integer.BYTES;
  private static final int PAGE_ROWS = 256;
  private static final int PAGE_BYTES = 256 << 10;

  private final StageSchedule.Task task;
  private final TableId table;
  private final ShardWriter state;
  private final Deque<Waiting> page = new ArrayDeque<>();

  /** This epoch's records, which are stored only if they are left over. */
  private final Deque<Waiting> fresh = new ArrayDeque<>();

  private final boolean existed;
  private long nextBatch;
  private byte[] lastTaken = HEADER;
  private boolean moreStored;
  private int pageRows = 1;

  private record Waiting(
      byte[] place, int input, int width, BytesVector keys, BytesVector values, int row) {
    int bytes() {
      return keys.lengths[row] + values.lengths[row];
    }

    boolean goesWith(Waiting other) {
      return Arrays.equals(place, 0, PART_END, other.place, 0, PART_END);
    }
  }

  public InputQueue(StageSchedule.Task task, ShardWriter state) {
    this.task = task;
    this.state = state;
    table = ViewGraph.queueTable(task.node().ownTable());
    BytesVector header = header(table, state);
    existed = !header.isNull(0);
    moreStored = existed;
    if (existed) {
      nextBatch = ByteBuffer.wrap(header.bytes(0)).getLong();
      lastTaken = Arrays.copyOfRange(header.bytes(0), Long.BYTES, header.lengths[0]);
    }
  }

  public static boolean exists(StageSchedule.Task task, ShardWriter state) {
    return task.canQueue() && existsBefore(task.node().ownTable(), state);
  }

  public static boolean existsBefore(TableId own, ShardReader state) {
    return !header(ViewGraph.queueTable(own), state).isNull(0);
  }

  private static BytesVector header(TableId table, ShardReader state) {
    BytesVector key = new BytesVector();
    key.add(HEADER);
    BytesVector value = new BytesVector();
    state.get(table, key, value);
    return value;
  }

  /** Adds the epoch's records, which must last for the turn. */
  public void add(List<Records> inputs) {
    List<Waiting> all = new ArrayList<>();
    for (int input = 0; input < inputs.size(); input++) {
      Records records = inputs.get(input);
      int[] parts = Passes.partitioner(task, input, true, PARTS).shardsOf(records.keys);
      for (int row = 0; row < records.size(); row++) {
        ByteBuffer place = ByteBuffer.allocate(PART_END + Integer.BYTES).put((byte) 1);
        place.putLong(nextBatch).putInt(parts[row]).putInt(all.size());
        all.add(
            new Waiting(place.array(), input, widthOf(input), records.keys, records.values, row));
      }
    }
    all.sort(Comparator.comparing(Waiting::place, Arrays::compareUnsigned));
    fresh.addAll(all);
    nextBatch += all.isEmpty() ? 0 : 1;
  }

  /** It is negated for upserts, to tell them from those without a note that 0.3.0 stored. */
  private int widthOf(int input) {
    int width = task.node().inputs().get(input).types().size();
    return task.node() instanceof OperatorNode.Upserting ? -width : width;
  }

  public boolean isEmpty() {
    return front().isEmpty();
  }

  /** Takes whole parts of one batch, until they have so many records or bytes. */
  public List<Records> take(int records, long bytes) {
    List<Records> inputs =
        Stream.generate(Records::new).limit(task.node().inputs().size()).toList();
    Records gone = new Records();
    Waiting last = null;
    long left = bytes;
    int firstWidth = widthOf(0);
    for (int count = 0; !isEmpty(); count++) {
      Waiting next = front().getFirst();
      if (last != null
          && !next.goesWith(last)
          && (count >= records || left <= 0 || batchOf(next) != batchOf(last))) {
        break;
      }
      boolean wasStored = !page.isEmpty();
      last = front().removeFirst();
      left -= last.bytes();
      firstWidth = last.input == 0 ? last.width : firstWidth;
      inputs.get(last.input).keys.addFrom(last.keys, last.row);
      inputs.get(last.input).values.addFrom(last.values, last.row);
      if (wasStored) {
        lastTaken = last.place;
        gone.keys.add(last.place);
        gone.values.addNull();
      }
    }
    put(gone);
    if (firstWidth != widthOf(0) && task.node() instanceof OperatorNode.Upserting node) {
      widen(inputs.getFirst(), firstWidth, node.input());
    }
    return inputs;
  }

  /** Gives upserts the columns that their source has gained while they waited, and a note. */
  private void widen(Records events, int width, NodeInput input) {
    boolean hasNote = width < 0;
    int added = input.types().size() - (hasNote ? -width : width + 1);
    Relation source = task.graph().relation();
    int earlierWidth = source.columns().size() - added;
    List<SqlType> types = new ArrayList<>(input.types());
    types.subList(earlierWidth, earlierWidth + added).clear();
    if (!hasNote) {
      types.removeLast();
    }
    List<Expr.Literal> values = source.addedValues();
    List<Expr> outputs = new ArrayList<>(ExprTrees.columnsOf(types));
    outputs.addAll(earlierWidth, values.subList(values.size() - added, values.size()));
    if (!hasNote) {
      outputs.add(new Expr.Literal(null, SqlType.BYTEA));
    }
    Batch whole =
        new PipelineRunner(Pipeline.identity(types).project(outputs))
            .run(new CountedRows(types, input.key()).decode(events.keys, events.values));
    BytesVector rows = new CountedRows(input.types(), input.key()).encodeRows(whole);
    events.keys.clear();
    IntStream.range(0, rows.size).forEach(row -> events.keys.addFrom(rows, row));
  }

  private static long batchOf(Waiting record) {
    return ByteBuffer.wrap(record.place).getLong(1);
  }

  private Deque<Waiting> front() {
    if (page.isEmpty() && moreStored) {
      readPage();
    }
    return page.isEmpty() ? fresh : page;
  }

  private void readPage() {
    Records stored = new Records();
    moreStored =
        state.scanPage(table, KeyRange.ALL, lastTaken, pageRows, stored.keys, stored.values);
    pageRows =
        Math.clamp(
            (long) PAGE_BYTES * stored.size() / (stored.values.used + 1),
            1,
            Math.min(4 * pageRows, PAGE_ROWS));
    Records records = new Records();
    byte[] data = stored.values.data;
    for (int row = 0; row < stored.size(); row++) {
      ByteBuffer value =
          ByteBuffer.wrap(data, stored.values.starts[row], stored.values.lengths[row]);
      int input = value.get();
      int width = value.getInt();
      int keyLength = value.getInt();
      records.keys.add(data, value.position(), keyLength);
      records.values.add(data, value.position() + keyLength, value.remaining() - keyLength);
      page.add(
          new Waiting(stored.keys.bytes(row), input, width, records.keys, records.values, row));
    }
  }

  /** Ends the turn by storing what is left. */
  public void save(long nowMicros, Consumer<RelationStatus.Counted> errors) {
    boolean exists = !isEmpty();
    if (!exists && !existed) {
      return;
    }
    Records rows = new Records();
    for (Waiting each : fresh) {
      BytesVector keys = each.keys;
      BytesVector values = each.values;
      ByteBuffer value = ByteBuffer.allocate(1 + 2 * Integer.BYTES + each.bytes());
      value.put((byte) each.input).putInt(each.width).putInt(keys.lengths[each.row]);
      value.put(keys.data, keys.starts[each.row], keys.lengths[each.row]);
      value.put(values.data, values.starts[each.row], values.lengths[each.row]);
      rows.keys.add(each.place);
      rows.values.add(value.array());
      if (rows.values.used > ShardWriter.PAGE_BYTES) {
        put(rows);
      }
    }
    rows.keys.add(HEADER);
    if (exists) {
      rows.values.add(
          ByteBuffer.allocate(Long.BYTES + lastTaken.length)
              .putLong(nextBatch)
              .put(lastTaken)
              .array());
    } else {
      rows.values.addNull();
    }
    put(rows);
    new Lag(ViewGraph.queueLagTable(task.node().ownTable()), errors)
        .note(existed, exists, nowMicros, state);
  }

  private void put(Records rows) {
    if (rows.size() > 0) {
      state.put(table, rows.keys, rows.values);
      rows.clear();
    }
  }
}
