package io.tidemark.storage;

import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.node.StoreLimits;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The last epochs of a silent gateway, which nobody scans, while all rows change in each epoch. */
class UnreadPinsTest {
  private static final List<String> KEYS = Rows.keys(3000);
  private static final int AMPLE = 1 << 30;

  @Test
  void aShortStopCostsNeitherCopiesNorFiles() {
    Story story = new Story(AMPLE, AMPLE);
    long before = story.node.store.usage().memoryBytes();
    story.rewrite(80);

    assertThat(story.hasSegment()).isFalse();
    assertThat(story.node.store.usage().pinnedBytes()).isZero();
    story.assertPinsAreKept();

    story.pins.clear();
    story.rewrite(3);
    assertThat(story.node.store.usage().memoryBytes()).isLessThan(4 * before);
  }

  @Test
  void aLongStopEndsInAnArchive() {
    assertThat(new Story(AMPLE, AMPLE).epochsUntilArchive()).isBetween(150, 250);
  }

  @Test
  void aScanEndsTheWait() {
    Story story = new Story(AMPLE, AMPLE);
    story.rewrite(20);
    assertThat(Rows.scan(story.shard().snapshot(story.pins.getLast()), STOCK)).hasSameSizeAs(KEYS);

    assertThat(story.epochsUntilArchive()).isLessThan(4);
  }

  @Test
  void soDoesHalfOfTheMemory() {
    assertThat(new Story(32 << 20, AMPLE).epochsUntilArchive()).isBetween(20, 80);
  }

  @Test
  void soDoesALogThatIsNeededSoon() {
    assertThat(new Story(AMPLE, 16 << 20).epochsUntilArchive()).isBetween(10, 80);
  }

  private static final class Story extends StoreStory {
    final List<Stamp> pins = new ArrayList<>();

    Story(long memoryBytes, long logBytes) {
      super(new StoreLimits(memoryBytes, logBytes, 0));
      Rows.putAll(shard(), Rows.PRICES, Rows.keys(20_000), _ -> valueIn(0));
      for (int i = 0; i < 3; i++) {
        rewrite(1);
        pins.add(shard().head());
      }
    }

    void rewrite(int epochs) {
      for (int i = 0; i < epochs; i++) {
        String value = valueIn(shard().head().epoch() + 1);
        Rows.putAll(shard(), STOCK, KEYS, _ -> value);
        commit(pins.stream().mapToLong(Stamp::epoch).toArray());
        simulation.runFor(Duration.ofMillis(80));
      }
    }

    /** No rows may be copied before it. */
    int epochsUntilArchive() {
      int epochs = 0;
      for (; !hasSegment(); epochs++) {
        assertThat(node.store.usage().pinnedBytes()).isZero();
        rewrite(1);
      }
      rewrite(3);
      assertThat(node.store.holdings())
          .filteredOn(held -> held.purpose() == Holding.Purpose.PINNED_VERSIONS)
          .allMatch(held -> held.memoryBytes() < 20_000);
      assertPinsAreKept();
      return epochs;
    }

    boolean hasSegment() {
      return node.machine.disk().paths().stream().anyMatch(path -> path.endsWith(".segment"));
    }

    void assertPinsAreKept() {
      for (Stamp pin : pins) {
        assertThat(Rows.get(shard().snapshot(pin), STOCK, KEYS.getLast()))
            .isEqualTo(valueIn(pin.epoch()));
      }
    }

    private static String valueIn(long epoch) {
      return "%08d".formatted(epoch).repeat(6);
    }
  }
}
