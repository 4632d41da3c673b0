package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.pipeline.RowFailure;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Relation;
import io.tidemark.plan.ViewError;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Finds the retractions that a view of release 0.1.0 cannot be sure to match. That release
 * {@linkplain OldRefusals refused} some values, and had no limits on a row's cost, and only {@link
 * SureArrivals} are known to have come later. The view then refuses reads, since its state might be
 * wrong.
 */
final class DoubtfulRetractions {

  private final RelationId view;
  private final ErrorLog errors;
  private final RowPicker picker;

  /** The given one, except that it fails as for a limit wherever the releases differ. */
  private final PipelineRunner probe;

  DoubtfulRetractions(RelationId view, Pipeline pipeline, ErrorLog errors) {
    this.view = view;
    this.errors = errors;
    picker = new RowPicker(pipeline.inputTypes(), pipeline.columnsRead());
    probe =
        new PipelineRunner(
            new Pipeline(
                pipeline.inputTypes(),
                pipeline.steps().stream()
                    .map(step ->
                        new Pipeline.Step(
                            Expr.map(step.conditions(), DoubtfulRetractions::probing),
                            Expr.map(step.outputs(), DoubtfulRetractions::probing)))
                    .toList()));
  }

  static boolean occurOn(Route route) {
    return occurIn(route.task().graph().relation())
        && route.edge().atOrigin().retractable()
        && !route.edge().pipeline().onlyCopies();
  }

  static boolean occurIn(Relation relation) {
    return relation instanceof Relation.View own
        && own.layoutVersion() == 0
        && own.id().value() >= Catalog.FIRST_USER_ID;
  }

  /** Returns the other changes of a route, valid until the next call. */
  Batch without(Batch changes, Route route, ShardWriter state) {
    BitSet differing = differing(changes);
    if (differing.isEmpty()) {
      return changes;
    }
    BitSet doubtful = reported(new SureArrivals(route).unmatched(changes, differing, state));
    int[] sure = IntStream.range(0, changes.size()).filter(row -> !doubtful.get(row)).toArray();
    return doubtful.isEmpty() ? changes : picker.pick(changes, sure, sure.length);
  }

  /** Returns the changes that are in doubt, whenever they came, and fails the view if any are. */
  BitSet among(Batch changes) {
    if (IntStream.range(0, changes.size()).noneMatch(row -> changes.weight(row) < 0)) {
      return new BitSet(0);
    }
    BitSet doubtful = new BitSet(0);
    differing(changes).stream().filter(row -> changes.weight(row) < 0).forEach(doubtful::set);
    return reported(doubtful);
  }

  /** Returns the rows for which the releases may differ. */
  private BitSet differing(Batch changes) {
    BitSet rows = new BitSet(0);
    var _ = probe.run(changes);
    for (RowFailure failure : probe.failures()) {
      if (failure.error().state() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
        rows.set(failure.row());
      }
    }
    return rows;
  }

  private BitSet reported(BitSet doubtful) {
    if (!doubtful.isEmpty()) {
      errors.addCondition(
          ViewError.changedMeaning(
              view, "a row has gone that release 0.1.0 computed in another way"));
    }
    return doubtful;
  }

  /** Returns an expression that fails as for a limit wherever the first release failed. */
  private static Expr probing(Expr expr) {
    Expr value = expr.mapChildren(DoubtfulRetractions::probing);
    Expr error =
        new Expr.Literal(
            new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "in doubt").toText(), SqlType.TEXT);
    return OldRefusals.of(expr, value)
        .map(failed ->
            ExprTrees.when(
                ExprTrees.predicate(Functions.RAISE, ExprTrees.when(failed, error)), expr))
        .orElse(value);
  }
}
