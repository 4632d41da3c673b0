package io.tidemark.connectors.marketplace;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.Received;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.marketplace.Marketplace.Population;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MarketplaceReaderTest {
  private static final int PARTITIONS = 4;
  private static final long END = 1000;

  private final MarketplaceSource source =
      new MarketplaceSource(
          new RelationId(1),
          new Marketplace(1, new Schedule(0, 100_000, PARTITIONS), Population.FULL),
          EventStream.ORDERS,
          List.of(EventField.ORDER_ID),
          List.of(SqlType.BIGINT),
          PARTITIONS * END,
          "orders");

  private final Clock afterTheEnd =
      new Clock() {
        @Override
        public long nanos() {
          return 0;
        }

        @Override
        public long wallMillis() {
          return 1_000_000;
        }
      };

  @Test
  void partitionsThatAllTrailShareAPollEvenly() {
    assertThat(afterPollOf100(0, 0, 0, 0)).containsExactly(25, 25, 25, 25);
  }

  @Test
  void aPartitionThatTrailsGetsWhatTheOthersLeave() {
    assertThat(afterPollOf100(END, 0, END - 1, END)).containsExactly(END, 99, END, END);
  }

  @Test
  void aPollIsShortOnlyIfNothingMoreIsDue() {
    assertThat(afterPollOf100(END - 30, 0, END, END)).containsExactly(END, 70, END, END);
    assertThat(afterPollOf100(END - 60, END - 30, END, END)).containsOnly(END);
  }

  private long[] afterPollOf100(long... starts) {
    BitSet columns = new BitSet();
    columns.set(0);
    try (SourceReader reader = new MarketplaceReader(source, columns, afterTheEnd)) {
      for (int partition = 0; partition < PARTITIONS; partition++) {
        reader.seek(source.identity(), partition, starts[partition]);
      }
      int delivered = reader.poll(100, new Received(source.types()));
      long[] positions =
          LongStream.range(0, PARTITIONS).map(p -> reader.position((int) p)).toArray();
      assertThat(LongStream.of(positions).sum() - LongStream.of(starts).sum()).isEqualTo(delivered);
      return positions;
    }
  }
}
