package io.tidemark.query.planning;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.ReadCache;
import io.tidemark.query.SharedResult;
import io.tidemark.query.Step;
import io.tidemark.query.operator.Bindings;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.RowBuffer;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.operator.Spares;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.codec.RowCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets the runs of one query that have equal parameters share a small result, for as long as the
 * tables that it reads stay the same. Safe from any thread.
 */
final class Sharing {
  private static final long MAX_RESULT_BYTES = 128 << 10;

  /** A hit saves about this many times what a miss wastes. */
  private static final int CREDIT_PER_HIT = 8;

  private static final int MAX_CREDIT = 512;

  /** A look-up whose parameters seldom repeat goes without sharing for this many runs. */
  private static final int PAUSE_RUNS = 8192;

  /** The rows' vectors, and their encodings for clients. */
  private static final int BYTES_PER_COLUMN = 200;

  private static final int COPIES_OF_ROWS = 2 + SharedResult.MAX_ENCODINGS;

  private final Shape shape;
  private final List<Table> tables;
  private final boolean usesEpoch;
  private final boolean scans;
  private final @Nullable Spares<RowCodec> codecs;

  /** Stands for the query in the cache, which must not keep its operators alive. */
  private final Object identity = new Object();

  /** Negative during a pause. A lost update does no harm. */
  private int credit = MAX_CREDIT;

  private record Table(TableId id, boolean singleton) {}

  private record Question(Object query, ByteBuffer parameters) {}

  Sharing(Rel plan, List<StoredLayout> layouts, boolean scans) {
    this.scans = scans;
    shape = Shape.whole(plan.types());
    tables =
        layouts.stream()
            .map(layout -> new Table(layout.table(), layout.isSingleton()))
            .distinct()
            .toList();
    List<Expr> expressions = Rels.expressions(plan);
    usesEpoch = Expressions.useEpoch(expressions.stream());
    List<Expr.Parameter> used = Expressions.parameters(expressions.stream());
    codecs = used.isEmpty() ? null : new Spares<>(() -> Bindings.codecOf(used));
  }

  /** Returns a cursor of the shared result if there is one, and otherwise of a new run. */
  Cursor open(QueryContext context, Function<QueryContext, Cursor> run) {
    ReadCache cache = context.shards().cache();
    if (cache == null || isPaused()) {
      return run.apply(context);
    }
    long since = usesEpoch ? context.epoch() : 0;
    for (Table table : tables) {
      since =
          Math.max(
              since, context.shards().unchangedSince(table.id, table.singleton, context.epoch()));
    }
    Object question = questionOf(context);
    if (cache.get(question, since) instanceof SharedResult result) {
      if (credit < MAX_CREDIT) {
        credit += CREDIT_PER_HIT;
      }
      return new Replay(result);
    }
    if (!scans && --credit <= 0) {
      credit = -PAUSE_RUNS;
    }
    return new Recording(run.apply(context), cache, question, since);
  }

  private boolean isPaused() {
    if (credit > 0) {
      return false;
    }
    credit = credit == 0 ? MAX_CREDIT : credit + 1;
    return true;
  }

  private Object questionOf(QueryContext context) {
    if (codecs == null) {
      return identity;
    }
    RowCodec codec = codecs.take();
    byte[] parameters = codec.encodeBatch(new Batch(context.parameters(), 1));
    codecs.giveBack(codec);
    return new Question(identity, ByteBuffer.wrap(parameters));
  }

  private static final class Replay implements Cursor {
    private final SharedResult result;
    private boolean done;

    Replay(SharedResult result) {
      this.result = result;
      done = result.rows().size() == 0;
    }

    @Override
    public SharedResult shared() {
      return result;
    }

    @Override
    public Step next() {
      Step step = done ? Step.DONE : new Step.Rows(result.rows());
      done = true;
      return step;
    }

    @Override
    public long unreservedBytes() {
      // The cache may have dropped it.
      return result.chargedBytes();
    }

    @Override
    public void close() {}
  }

  /** Passes a run's rows on, and shares them if the run ends while they are few. */
  private final class Recording implements Cursor {
    private final Cursor run;
    private final ReadCache cache;
    private final Object question;
    private final long since;
    private @Nullable RowBuffer rows = new RowBuffer(shape);

    Recording(Cursor run, ReadCache cache, Object question, long since) {
      this.run = run;
      this.cache = cache;
      this.question = question;
      this.since = since;
    }

    @Override
    public Step next() {
      Step step = run.next();
      if (rows == null) {
        return step;
      }
      if (step instanceof Step.Rows(Batch batch)) {
        rows.addAll(batch);
        rows = rows.sizeBytes() > MAX_RESULT_BYTES ? null : rows;
      } else if (step instanceof Step.Done) {
        long bytes =
            COPIES_OF_ROWS * rows.sizeBytes()
                + (long) BYTES_PER_COLUMN * shape.types().size()
                + (question instanceof Question asked ? asked.parameters.capacity() : 0);
        cache.put(
            question,
            since,
            new SharedResult(rows.batch(), new ConcurrentHashMap<>(2), bytes),
            bytes);
        rows = null;
      }
      return step;
    }

    @Override
    public long unreservedBytes() {
      return run.unreservedBytes() + (rows == null ? 0 : rows.sizeBytes());
    }

    @Override
    public boolean mayBlock() {
      return run.mayBlock();
    }

    @Override
    public void close() {
      run.close();
    }
  }
}
