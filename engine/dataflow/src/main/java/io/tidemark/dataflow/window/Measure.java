package io.tidemark.dataflow.window;

import java.util.function.Function;

/**
 * One way to sum rows up. A {@link RowTree} stores its summary of each node.
 *
 * @param meaning is equal for measures that give equal summaries
 */
record Measure(
    Object meaning, Function<Item.Row, Summary> ofRow, Function<NodeReader, Summary> reader) {}
