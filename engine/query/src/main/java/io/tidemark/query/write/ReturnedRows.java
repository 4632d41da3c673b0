package io.tidemark.query.write;

import io.tidemark.plan.catalog.Returning;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.Step;
import io.tidemark.query.operator.Formula;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * What RETURNING makes of a statement's rows. All are computed before the first is read, so that an
 * error undoes the write. They count towards their transaction's memory until this is closed.
 */
public final class ReturnedRows implements Cursor {
  private final Formula values;
  private final RowLog rows;
  private long count;
  private @Nullable Iterator<Batch> unread;

  ReturnedRows(Returning returning, QueryContext context, WriteBudget budget) {
    OperatorContext execution = new OperatorContext();
    execution.begin(context, context.shards().memory().unshared());
    values = new Formula(execution, returning.values());
    rows = new RowLog(returning.columns().stream().map(Column::type).toList(), budget);
  }

  /** Takes rows of the table. */
  void add(Batch written) {
    rows.add(new Batch(values.evaluate(written), written.size()));
    count += written.size();
  }

  public long count() {
    return count;
  }

  @Override
  public Step next() {
    if (unread == null) {
      unread = rows.batches().iterator();
    }
    return unread.hasNext() ? new Step.Rows(unread.next()) : Step.DONE;
  }

  @Override
  public void close() {
    rows.discard();
  }
}
