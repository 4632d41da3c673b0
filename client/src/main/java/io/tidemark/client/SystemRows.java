package io.tidemark.client;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SystemRelations;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Role;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes the rows of the system tables that are not stored in shards. */
final class SystemRows {
  private SystemRows() {}

  static Batch sourceOffsets(CommittedEpoch epoch, Catalog catalog) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    epoch
        .sources()
        .forEach((source, progress) -> {
          String name = catalog.get(source).name();
          for (int partition = 0; partition < progress.offsets().length; partition++) {
            rows.add(row(name, partition, progress.offsets()[partition]));
          }
        });
    return batch(SystemRelations.SOURCE_OFFSETS, rows);
  }

  static Batch nodes(ClusterReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (ClusterReport.NodeReport node : report.nodes()) {
      String roles = node.roles().stream().map(Role::toString).collect(Collectors.joining(","));
      rows.add(
          row(
              node.node().name(),
              roles,
              node.state(),
              node.leader(),
              node.shardsLed(),
              node.copiesInSync(),
              node.detail()));
    }
    return batch(SystemRelations.NODES, rows);
  }

  static Batch sources(ClusterReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    report
        .sources()
        .forEach(source ->
            rows.add(row(source.name(), source.state(), source.lagEvents(), source.error())));
    return batch(SystemRelations.SOURCES, rows);
  }

  private static @Nullable Object[] row(@Nullable Object... values) {
    return values;
  }

  private static Batch batch(Relation table, List<@Nullable Object[]> rows) {
    Vector[] columns = Batch.vectorsOf(table.types());
    for (@Nullable Object[] row : rows) {
      for (int i = 0; i < columns.length; i++) {
        Object value = row[i];
        switch (value) {
          case null -> columns[i].addNull();
          case Boolean truth -> ((LongVector) columns[i]).add(truth ? 1 : 0);
          case Number number -> ((LongVector) columns[i]).add(number.longValue());
          default -> ((BytesVector) columns[i]).add(value.toString());
        }
      }
    }
    return new Batch(columns, rows.size());
  }
}
