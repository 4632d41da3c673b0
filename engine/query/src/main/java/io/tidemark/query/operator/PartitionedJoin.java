package io.tidemark.query.operator;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes over from a {@link HashJoin} whose right rows are too many for one table. It spools both
 * inputs, and joins them in {@link Parts}. If the order matters, the rows come as they would have
 * from one table.
 */
final class PartitionedJoin {
  private final OperatorContext execution;
  private final Side left;
  private final Side right;

  /** The same join of rows that are followed by their numbers. */
  private final HashJoin.Plan numbered;

  private final List<Integer> numberColumns;
  private @Nullable RowSource joined;

  /** Goes on with inputs from which some rows have been taken already. */
  PartitionedJoin(
      OperatorContext execution,
      HashJoin.Plan plan,
      RowSource leftInput,
      @Nullable Batch takenLeft,
      RowSource rightInput,
      Batch takenRight) {
    this.execution = execution;
    Rel.Join join = plan.join();
    boolean keepsOrder = plan.keepsOrder(execution);
    left = new Side(leftInput, plan.leftShape(), keepsOrder);
    right = new Side(rightInput, plan.rightShape(), keepsOrder);
    if (takenLeft != null) {
      left.add(takenLeft);
    }
    right.add(takenRight);

    int leftWidth = join.left().types().size();
    List<Expr> moved = new ArrayList<>(Expressions.references(0, join.left().types()));
    moved.addAll(Expressions.references(leftWidth + 1, join.right().types()));
    Rel.Join wider =
        new Rel.Join(
            join.kind(),
            new Rel.Values(List.of(), left.shape.types()),
            new Rel.Values(List.of(), right.shape.types()),
            join.leftKeys(),
            join.rightKeys(),
            join.nullsMatch(),
            join.condition() == null ? null : join.condition().substitute(moved));
    numberColumns = Stream.of(leftWidth, wider.types().size() - 1).distinct().toList();
    BitSet needed = new BitSet();
    plan.needed().stream().forEach(column -> needed.set(column < leftWidth ? column : column + 1));
    numberColumns.forEach(needed::set);
    numbered = new HashJoin.Plan(wider, false, needed);
  }

  /** Works as {@link RowSource#next} does. */
  Step next() {
    if (joined == null) {
      for (Side side : List.of(right, left)) {
        if (side.input.drainTo(side::add) instanceof Step.Wait pause) {
          return pause;
        }
      }
      Shape shape = new Shape(numbered.join().types(), numbered.needed());
      List<Spool> inputs = List.of(right.spool.finish(), left.spool.finish());
      ByKey work = new ByKey(numbered, 2 * execution.workspace().partBytes());
      joined =
          left.numbers.restoreOrder(
              execution, new Parts(execution, work, inputs, shape), shape, numberColumns);
    }
    Step step = joined.next();
    if (!(step instanceof Step.Rows(Batch rows))) {
      return step;
    }
    Vector[] columns =
        IntStream.range(0, rows.columns().length)
            .filter(column -> !numberColumns.contains(column))
            .mapToObj(rows::column)
            .toArray(Vector[]::new);
    return new Step.Rows(new Batch(columns, rows.size(), rows.weights()));
  }

  private record ByKey(HashJoin.Plan plan, long blockBytes) implements Parts.Work {
    @Override
    public List<Partitioning> divide(Parts.Part whole, int parts) {
      Rel.Join join = plan.join();
      return List.of(
          new HashPartitioning(
              Field.of(join.right().types(), join.rightKeys()), parts, whole.depth()),
          new HashPartitioning(
              Field.of(join.left().types(), join.leftKeys()), parts, whole.depth()));
    }

    @Override
    public RowSource over(Parts.Part part, OperatorContext job) {
      return new BlockJoin(
          job, plan, part.inputs().getLast().read(job), part.held().read(job), blockBytes);
    }
  }

  /** One input on its way into a spool. */
  private final class Side {
    final RowSource input;
    final Shape shape;
    final Numbering numbers;
    final Spool.Writer spool;

    Side(RowSource input, Shape unnumbered, boolean keepsOrder) {
      this.input = input;
      shape = Numbering.widen(unnumbered);
      numbers = new Numbering(keepsOrder);
      spool = Spool.write(execution, shape);
    }

    void add(Batch rows) {
      spool.add(numbers.appendTo(rows));
    }
  }
}
