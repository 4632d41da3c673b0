package io.tidemark.query.planning;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.Filter;
import io.tidemark.query.operator.Grouper;
import io.tidemark.query.operator.Project;
import io.tidemark.query.operator.Ranker;
import io.tidemark.query.operator.Rebatch;
import io.tidemark.query.operator.Repeat;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.RowWindow;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.operator.Slice;
import io.tidemark.query.operator.Sorter;
import io.tidemark.query.operator.Unnest;
import io.tidemark.query.operator.Windower;
import io.tidemark.types.BytesVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Plans the operators that are the same at a gateway and next to the data. */
final class Steps {
  private Steps() {}

  /** Returns the columns that an operator reads in order to yield the needed ones. */
  static BitSet inputColumns(Rel.Unary rel, BitSet needed) {
    return switch (rel) {
      case Rel.Filter filter -> Expressions.columns(needed, Stream.of(filter.condition()));
      case Rel.Project project ->
          Expressions.columns(new BitSet(), needed.stream().mapToObj(project.expressions()::get));
      case Rel.Aggregate aggregate ->
          with(
              new BitSet(),
              Stream.concat(
                      aggregate.keys().stream(),
                      aggregate.calls().stream()
                          .flatMap(call -> Stream.of(call.argument(), call.filter()))
                          .filter(column -> column != AggregateCall.NONE))
                  .toList());
      case Rel.Sort sort -> with(needed, sort.order().stream().map(SortKey::column).toList());
      case Rel.Repeat repeat -> with(needed, List.of(repeat.times()));
      case Rel.Unnest unnest -> with(needed.get(0, unnest.input().types().size()), unnest.arrays());
      case Rel.Window window -> Shape.whole(window.input().types()).needed();
      case Rel.TopN top -> Shape.whole(top.input().types()).needed();
    };
  }

  static BitSet with(BitSet columns, List<Integer> more) {
    BitSet all = (BitSet) columns.clone();
    more.forEach(all::set);
    return all;
  }

  /** Plans unary operators down to a scan, whose rows come from {@code source}. */
  static RowSource.Factory chain(
      Rel rel, BitSet needed, Function<Shape, RowSource.Factory> source) {
    return rel instanceof Rel.Unary unary
        ? over(unary, needed, chain(unary.input(), inputColumns(unary, needed), source))
        : source.apply(new Shape(rel.types(), needed));
  }

  /** Plans one operator, whose input has the {@link #inputColumns}. */
  static RowSource.Factory over(Rel.Unary rel, BitSet needed, RowSource.Factory input) {
    Shape shape = new Shape(rel.types(), needed);
    return switch (rel) {
      case Rel.Filter filter ->
          execution -> new Filter(execution, input.create(execution), filter.condition(), shape);
      case Rel.Project project -> project(project, shape, input);
      case Rel.Aggregate aggregate -> group(aggregate, Grouper.Role.WHOLE, input);
      case Rel.Sort sort -> {
        RowSource.Factory sorted =
            sort.order().isEmpty() ? input : leadingRows(sort, needed, input);
        yield execution ->
            new Slice(execution, sorted.create(execution), RowWindow.of(execution, sort), shape);
      }
      case Rel.Unnest unnest ->
          execution -> new Unnest(execution, input.create(execution), unnest, shape);
      case Rel.TopN top -> rank(top, input);
      case Rel.Window window -> {
        RowSource.Factory rows = unweighted(input, Shape.whole(window.input().types()));
        yield execution -> new Windower(execution, rows.create(execution), window);
      }
      case Rel.Repeat repeat -> execution -> new Repeat(input.create(execution), repeat.times());
    };
  }

  private static RowSource.Factory project(Rel.Project plan, Shape shape, RowSource.Factory input) {
    RowSource.Factory projected =
        execution -> new Project(execution, input.create(execution), plan.expressions(), shape);
    boolean makesStrings =
        shape.needed().stream()
            .mapToObj(plan.expressions()::get)
            .anyMatch(value ->
                !(value instanceof Expr.ColumnRef)
                    && (Vector.of(value.type()) instanceof BytesVector
                        || value.type().equals(SqlType.JSONB)));
    List<Expr> sized =
        shape.needed().stream()
            .mapToObj(plan.expressions()::get)
            .filter(value ->
                Vector.of(value.type()) instanceof BytesVector
                    || Vector.of(value.type()) instanceof ObjectVector)
            .toList();
    boolean repeatsValues = Set.copyOf(sized).size() < sized.size();
    return makesStrings || repeatsValues ? rebatched(projected, shape) : projected;
  }

  /** Plans a read of stored rows, which share the default of a column that was added later. */
  static RowSource.Factory stored(StoredLayout layout, Shape shape, RowSource.Factory read) {
    return layout.hasLongDefaults(shape.needed()) ? rebatched(read, shape) : read;
  }

  private static RowSource.Factory rebatched(RowSource.Factory rows, Shape shape) {
    return execution -> new Rebatch(execution, rows.create(execution), shape);
  }

  static RowSource.Factory group(Rel.Aggregate plan, Grouper.Role role, RowSource.Factory input) {
    return execution -> new Grouper(execution, input.create(execution), plan, role);
  }

  /** Plans the sorted rows up to the end of a sort's window, with those before its start. */
  static RowSource.Factory leadingRows(Rel.Sort sort, BitSet needed, RowSource.Factory input) {
    Shape shape = new Shape(sort.types(), inputColumns(sort, needed));
    List<Field> order = new ArrayList<>(SortKey.fields(sort.order(), shape.types()));
    if (sort.limit() != null || sort.offset() != null) {
      // Which of the rows that tie are kept must not depend on which arrive first.
      order.addAll(Field.of(shape.types(), shape.needed().stream().boxed().toList()));
    }
    return execution ->
        new Sorter(execution, input.create(execution), order, RowWindow.of(execution, sort), shape);
  }

  /** Plans the same rows without weights. */
  static RowSource.Factory unweighted(RowSource.Factory input, Shape shape) {
    return execution -> new Slice(execution, input.create(execution), () -> RowWindow.ALL, shape);
  }

  private static RowSource.Factory rank(Rel.TopN top, RowSource.Factory input) {
    Shape shape = Shape.whole(top.input().types());
    List<Field> order = new ArrayList<>(Field.of(shape.types(), top.partition()));
    order.addAll(SortKey.fields(top.order(), shape.types()));
    order.addAll(Field.all(shape.types()));
    boolean numbersRows = top.ranking() == Rel.Ranking.ROW_NUMBER;
    RowWindow window =
        numbersRows && top.partition().isEmpty()
            ? new RowWindow(top.offset(), top.limit())
            : RowWindow.ALL;
    RowSource.Factory sorted =
        execution -> new Sorter(execution, input.create(execution), order, () -> window, shape);
    RowSource.Factory ranked = numbersRows && top.emitsPlace() ? unweighted(sorted, shape) : sorted;
    return execution -> new Ranker(ranked.create(execution), top);
  }
}
