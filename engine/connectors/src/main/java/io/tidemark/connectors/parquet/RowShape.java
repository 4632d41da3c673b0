package io.tidemark.connectors.parquet;

import io.tidemark.connectors.json.ValueParser;
import io.tidemark.types.Column;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * The columns that files are read into.
 *
 * @param defaults the value of each in a file that lacks it, as a vector of one row
 */
public record RowShape(List<Column> columns, List<Vector> defaults, ValueParser parser) {
  /** Returns it with further columns, whose default is NULL. */
  public RowShape with(List<Column> more) {
    return new RowShape(
        Stream.concat(columns.stream(), more.stream()).toList(),
        Stream.concat(
                defaults.stream(), more.stream().map(each -> TextFormat.parse(each.type(), null)))
            .toList(),
        parser);
  }
}
