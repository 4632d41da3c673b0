package io.tidemark.connectors.parquet;

import io.tidemark.connectors.json.ValueParser;
import io.tidemark.types.Column;
import io.tidemark.types.Vector;
import java.util.List;

/**
 * The columns that files are read into.
 *
 * @param defaults the value of each in a file that lacks it, as a vector of one row
 */
public record RowShape(List<Column> columns, List<Vector> defaults, ValueParser parser) {}
