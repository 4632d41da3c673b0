package io.tidemark.query.window;

import io.tidemark.types.Vector;
import java.util.List;

/** Finds each row's match in an as-of join, in one pass over the rows. */
final class NearestMarked {
  private final WindowRows rows;
  private final WindowOperand value;
  private final WindowOperand mark;

  /** The marked row that was found last. If it lies outside the partition, there is none. */
  private int found = -1;

  NearestMarked(WindowRows rows, List<WindowOperand> arguments) {
    this.rows = rows;
    value = arguments.getFirst();
    mark = arguments.getLast();
  }

  void appendPrevious(Vector out) {
    if (isMarked(rows.position())) {
      found = rows.position();
    }
    append(out);
  }

  void appendNext(Vector out) {
    found = Math.max(found, rows.position());
    while (found < rows.end() && !isMarked(found)) {
      found++;
    }
    append(out);
  }

  private void append(Vector out) {
    if (found < rows.start() || found >= rows.end() || found == rows.position()) {
      out.addNull();
    } else {
      value.copy(found, out);
    }
  }

  private boolean isMarked(int position) {
    return mark.integer(position) != 0;
  }
}
