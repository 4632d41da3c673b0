package io.tidemark.coordinator.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ToCoordinator.Strain;
import io.tidemark.types.RelationId;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DiskPacingTest {
  private static final Set<RelationId> ONE = Set.of(new RelationId(100));
  private static final Set<RelationId> BOTH = Set.of(new RelationId(100), new RelationId(101));
  private static final Strain ROOMY = new Strain(0, 0, 0.9, 100L << 30, false);
  private static final Strain SHORT = new Strain(0, 0, 0.2, 8_000_000, false);

  private final DiskPacing pacing = new DiskPacing();

  @Test
  void anEpochTakesAnEighthOfTheFreeSpaceAtMost() {
    pacing.observe(ONE, 10, 10_000);
    pacing.observe(ONE, 0, 0);

    assertThat(pacing.limit(100_000, ONE, SHORT)).isEqualTo(1000);
    assertThat(pacing.limit(100_000, ONE, ROOMY)).isEqualTo(100_000);
    assertThat(pacing.limit(0, ONE, SHORT)).isZero();
  }

  @Test
  void onAShortDiskASourceThatHasWaitedIsSampledFirst() {
    pacing.observe(BOTH, 10, 10_000);
    pacing.observe(ONE, 10, 10);

    assertThat(pacing.limit(100_000, ONE, SHORT)).isEqualTo(100_000);
    assertThat(pacing.limit(100_000, BOTH, SHORT)).isEqualTo(16);
    assertThat(pacing.limit(100_000, BOTH, ROOMY)).isEqualTo(100_000);
  }
}
