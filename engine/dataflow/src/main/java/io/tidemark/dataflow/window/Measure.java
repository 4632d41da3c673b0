package io.tidemark.dataflow.window;

import java.util.function.Function;

/** One way to sum rows up. A {@link RowTree} stores its summary of each node. */
record Measure(Function<Item.Row, Summary> ofRow, Function<NodeReader, Summary> reader) {}
