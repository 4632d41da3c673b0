package io.tidemark.connectors.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.records.RawRecord;
import io.tidemark.connectors.records.RawRecords;
import io.tidemark.connectors.records.SchemaCopier;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file expires only if the worker's clock and the cluster's both say so. */
class ArchiveClocksTest implements ArchivedTopic {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  @AutoClose private final RealSurroundings node = new RealSurroundings();
  private final long nowMillis = node.clock().wallMillis();
  private final Relation.Source source =
      new Relation.Source(
          new RelationId(1000),
          RelationHeader.inPublic("orders"),
          List.of(),
          List.of(),
          Map.of("archive", "file:///a", "archive_keep", "30 days"),
          false);
  private final FileChain chain =
      FileChain.allOf(ArchiveStore.of(requireNonNull(ArchiveOptions.of(source)), node), "id", 0)
          .getFirst();

  /** The days by which the worker's clock and the cluster's are off, at the write and later. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, 0, true",
    "0, 0, 60, 0, true",
    "0, 0, 0, 60, true",
    "-60, 0, 0, 0, true",
    "0, -60, 0, 0, true",
    "0, 0, 60, 60, false"
  })
  void oneWrongClockDeletesNoFile(
      int ownAtWrite, int agreedAtWrite, int ownLater, int agreedLater, boolean isKept) {
    node.skip(Duration.ofDays(ownAtWrite));
    write(orderAt(agreedAtWrite));
    node.skip(Duration.ofDays(ownLater - ownAtWrite));

    try (SourceArchiver archiver = new SourceArchiver(orderAt(agreedLater), this, node)) {
      // The second job is the upkeep.
      for (int job = 0; job < 2; job++) {
        Semaphore checked = new Semaphore(0);
        archiver.follow(orderAt(agreedLater), checked::release);
        checked.acquireUninterruptibly();
        requireNonNull(archiver.nextJob(1, 1 << 20)).run();
        node.skip(Duration.ofMinutes(1));
      }
      assertThat(archiver.standing().trouble()).isNull();
    }
    assertThat(chain.find(0) != null).isEqualTo(isKept);
  }

  private void write(ArchiveOrder order) {
    FileDraft draft =
        new RecordCopier(this, node.clock())
            .copy(order, new RecordCopier.Place(0, 1, -1), 1)
            .draft();
    RawRecord record = new RawRecord();
    record.bytes = new byte[1];
    record.timeMillis = nowMillis;
    record.keyLength = -1;
    record.valueLength = 1;
    draft.add(record);
    FileSummary summary =
        new FileSummary(
            chain.nameOf(0),
            0,
            1,
            -1,
            0,
            null,
            draft.newestMillis(),
            0,
            order.writer(),
            false,
            draft.end());
    assertThat(chain.store().objects().create(summary.name(), draft.toFile(summary))).isTrue();
  }

  private ArchiveOrder orderAt(int days) {
    long[] none = {0};
    return new ArchiveOrder(
        source,
        1,
        false,
        new int[] {0},
        "id",
        none,
        new long[] {1},
        ConnectorState.none(),
        none,
        none,
        none,
        null,
        true,
        false,
        nowMillis + days * DAY_MILLIS);
  }

  @Override
  public TopicReader open(RawRecords receiver) {
    throw new AssertionError("all is archived");
  }

  @Override
  public @Nullable SchemaCopier schemas() {
    return null;
  }
}
