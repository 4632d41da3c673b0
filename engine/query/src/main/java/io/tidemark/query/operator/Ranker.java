package io.tidemark.query.operator;

import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.RowOrder;
import java.util.Arrays;

/**
 * Numbers rows that come sorted by partition and order, and passes those whose place is wanted. If
 * it emits row numbers, its input must have no weights.
 */
public final class Ranker implements RowSource {
  private final RowSource input;
  private final Rel.TopN plan;
  private final long lastPlace;
  private final RowOrder partition;
  private final RowOrder order;
  private final RowBuffer previous;
  private final RowBuffer output;
  private final LongVector places = new LongVector();
  private final Vector[] columns;
  private long rowsBefore;
  private long place;

  public Ranker(RowSource input, Rel.TopN plan) {
    Shape shape = Shape.whole(plan.input().types());
    this.input = input;
    this.plan = plan;
    this.lastPlace = new RowWindow(plan.offset(), plan.limit()).end();
    this.partition = new RowOrder(Field.of(shape.types(), plan.partition()));
    this.order = new RowOrder(SortKey.fields(plan.order(), shape.types()));
    this.previous = new RowBuffer(shape);
    this.output = new RowBuffer(shape);
    this.columns = Arrays.copyOf(output.columns(), plan.types().size());
    if (plan.emitsPlace()) {
      columns[columns.length - 1] = places;
    }
  }

  @Override
  public void open() {
    previous.clear();
    input.open();
  }

  @Override
  public Step next() {
    output.clear();
    places.clear();
    while (output.size() == 0) {
      Step step = input.next();
      if (!(step instanceof Step.Rows(Batch rows))) {
        return step;
      }
      for (int row = 0; row < rows.size(); row++) {
        number(rows, row);
        pass(rows, row);
      }
      previous.clear();
      previous.add(rows, rows.size() - 1, 1);
    }
    return new Step.Rows(new Batch(columns, output.size(), output.batch().weights()));
  }

  private void number(Batch rows, int row) {
    Vector[] before = row == 0 ? previous.columns() : rows.columns();
    int beforeRow = Math.max(0, row - 1);
    boolean isFirst = row == 0 && previous.size() == 0;
    if (isFirst || partition.compare(before, beforeRow, rows.columns(), row) != 0) {
      rowsBefore = 0;
      place = 1;
    } else if (plan.ranking() == Rel.Ranking.ROW_NUMBER
        || order.compare(before, beforeRow, rows.columns(), row) != 0) {
      place = plan.ranking() == Rel.Ranking.DENSE_RANK ? place + 1 : rowsBefore + 1;
    }
  }

  private void pass(Batch rows, int row) {
    long weight = rows.weight(row);
    // Rows beyond the last place need no counting.
    long rowsAfter = rowsBefore > lastPlace ? rowsBefore : rowsBefore + weight;
    if (rowsAfter < 0) {
      throw RowCounts.outOfRange();
    }
    long copies;
    if (plan.ranking() == Rel.Ranking.ROW_NUMBER) {
      copies = Math.min(rowsAfter, lastPlace) - Math.max(rowsBefore, plan.offset());
    } else {
      copies = place > plan.offset() && place <= lastPlace ? weight : 0;
    }
    rowsBefore = rowsAfter;
    if (copies > 0) {
      output.add(rows, row, copies);
      places.add(place);
    }
  }
}
