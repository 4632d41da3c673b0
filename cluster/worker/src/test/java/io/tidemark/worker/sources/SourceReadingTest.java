package io.tidemark.worker.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.topic.TopicMemory;
import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.progress.TopicOrders;
import io.tidemark.plan.progress.TopicReport;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceReadingTest {
  @ParameterizedTest
  @CsvSource({"true, 2", "false, 0"})
  void onlyASourceThatIsReadReportsItsOffsets(boolean isRead, int reported) {
    Catalog catalog =
        Catalog.EMPTY.adding(
            new Relation.Source(
                new RelationId(0),
                RelationHeader.inPublic("orders"),
                List.of(new Column("n", SqlType.INTEGER)),
                List.of(),
                Map.of(),
                false));
    Relation.Source source = catalog.sources().getFirst();
    EpochPlan.Feed feed =
        new EpochPlan.Feed(
            source.id(),
            "log",
            new int[2],
            new long[2],
            null,
            isRead,
            0,
            EpochPlan.Pace.FREE,
            false,
            new TopicOrders(new int[2], NeededRecords.NONE, null),
            false,
            List.of());
    try (SourceReading reading =
        new SourceReading(
            null,
            new ManualClock(),
            catalog.stream(source.id()),
            TopicMemory::new,
            () -> {},
            null)) {
      reading.open(
          feed, null, catalog, _ -> new WantedColumns(new BitSet()), new int[] {0, 1}, false, 1);

      assertThat(reading.readings().getFirst().offsets()).hasSize(reported);
      assertThat(TopicReport.of(reading.readings().getFirst().report()).marks()).hasSize(reported);
    }
  }
}
