package io.tidemark.coordinator.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.progress.ArchiveStanding;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ArchiveWatchTest {
  private static final NodeId WORKER = new NodeId("a");
  private static final Map<String, String> OPTIONS =
      Map.of("archive", "file:///a", "archive_keep", "1 day");

  private final ArchiveWatch watch = new ArchiveWatch(new ArchiveOptions(OPTIONS), null);

  @Test
  void filesMayExpireUntilEachWriterHasAnsweredALaterOrderThatForbidsIt() {
    watch.ordered(Set.of(WORKER), new long[1], 0);
    watch.ordered(true, 1000);
    assertThat(mayExpireAfter(0)).isTrue();
    assertThat(mayExpireAfter(2000)).isFalse();

    watch.ordered(true, 3000);
    assertThat(mayExpireAfter(2000)).isTrue();
    assertThat(mayExpireAfter(4000)).isFalse();
  }

  private boolean mayExpireAfter(long keptSinceMillis) {
    watch.accept(
        WORKER,
        new ArchiveStanding(
            new RelationId(1000),
            OPTIONS.hashCode(),
            true,
            null,
            List.of(),
            null,
            keptSinceMillis));
    return watch.beside(new long[1]).mayExpire();
  }
}
