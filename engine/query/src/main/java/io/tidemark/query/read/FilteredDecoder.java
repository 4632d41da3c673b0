package io.tidemark.query.read;

import io.tidemark.dataflow.layout.RowDecoder;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.PartialPipeline;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.RowTest;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decodes stored rows for a read. One that holds an error fails the read, unless its known columns
 * show that the read's conditions would drop it.
 */
public final class FilteredDecoder implements RowDecoder {
  private final OperatorContext execution;
  private final Relation relation;
  private final RowReader reader;
  private final List<Expr> conditions;
  private final boolean hasLongDefaults;
  private final Map<Expr, RowTest> tests = new HashMap<>();

  public FilteredDecoder(
      OperatorContext execution, StoredLayout layout, BitSet wanted, List<Expr> conditions) {
    this.execution = execution;
    this.relation = layout.relation();
    this.reader = layout.newReader(wanted);
    this.conditions = conditions;
    this.hasLongDefaults = layout.hasLongDefaults(wanted);
  }

  @Override
  public Batch decode(BytesVector keys, BytesVector values) {
    Batch rows = reader.read(keys, values);
    for (int i = 0; i < reader.failures().size(); i++) {
      RowReader.FailedRow row = reader.failures().get(i);
      // A read cannot go on in the middle of its rows.
      if (WorkLimit.NONE.over(
          () -> conditions.stream().noneMatch(condition -> drops(condition, row.known())))) {
        throw row.in(relation);
      }
    }
    return rows;
  }

  /**
   * Returns whether other reads can use a copy of the last call's rows. Whether a row with an error
   * fails a read depends on the read, and a copy would repeat a long default for each row.
   */
  boolean mayShareRows() {
    return reader.failures().isEmpty() && !hasLongDefaults;
  }

  private boolean drops(Expr condition, Vector[] row) {
    return PartialPipeline.areKnown(Expressions.columns(new BitSet(), Stream.of(condition)), row)
        && tests
                .computeIfAbsent(condition, _ -> new RowTest(execution, condition))
                .select(new Batch(row, 1))
            == 0;
  }
}
