package io.tidemark.plan.source;

import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.List;

/**
 * What views read of a source's events. Each path is a further column, after the source's own.
 *
 * <p>A reader has two ways to deliver a jsonb column that has paths. It gives the document, and
 * NULL for its paths. Or it gives all their values, and NULL for the document, which it then never
 * builds.
 */
public record WantedColumns(BitSet columns, List<Path> paths) {
  /**
   * A field inside a jsonb column. No path is the start of another.
   *
   * @param type jsonb for the field itself, or else the type that its text is cast to
   */
  public record Path(int column, List<String> names, SqlType type) {}

  public WantedColumns(BitSet columns) {
    this(columns, List.of());
  }
}
