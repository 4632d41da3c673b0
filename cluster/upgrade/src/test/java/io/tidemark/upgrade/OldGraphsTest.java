package io.tidemark.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.graph.GraphCodec;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.runtime.codec.Codec;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds the upgrade to the graphs that earlier releases ran. Each resource has the catalog of a
 * release's stored backup, with those graphs. If a change of the compiler fails this test, make it
 * an {@code Optimization}, or give this module a copy of the old code. The resources never change.
 */
class OldGraphsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"every-state-0.1.0", "every-state-0.2.0", "every-state-0.3.0", "trouble-0.3.0"})
  void eachOldViewGetsTheGraphThatFilledItsState(String name) throws IOException {
    RestorePoint stored;
    try (InputStream in =
        new GZIPInputStream(
            requireNonNull(getClass().getResourceAsStream("/graphs/" + name + ".cbor.gz")))) {
      stored = Codec.decode(in.readAllBytes(), RestorePoint.class);
    }
    Catalog old =
        stored
            .catalog()
            .rewriting(relation ->
                relation instanceof Relation.View view ? view.withGraph(null) : relation);

    Catalog upgraded = new OldGraphs().addTo(old, stored.shards());

    assertThat(graphsIn(upgraded))
        .hasSizeGreaterThan(10)
        .containsExactlyEntriesOf(graphsIn(stored.catalog()));
  }

  private static Map<String, PhysicalGraph> graphsIn(Catalog catalog) {
    Map<String, PhysicalGraph> graphs = new TreeMap<>();
    for (Relation relation : catalog.userRelations()) {
      if (relation instanceof Relation.View view) {
        graphs.put(
            view.name() + " " + view.id(),
            GraphCodec.load(view, requireNonNull(view.graph()), catalog));
      }
    }
    return graphs;
  }
}
