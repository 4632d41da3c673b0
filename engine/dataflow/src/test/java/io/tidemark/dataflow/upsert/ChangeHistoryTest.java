package io.tidemark.dataflow.upsert;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.source.ChangePosition;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeHistoryTest {
  /** Changes 1 and 2, as release 0.4.0 stored them for a key whose latest change was 3. */
  private static final String OLD = "00" + "29" + "2a0000000000000001" + "2a0000000000000002";

  private ChangeHistory history = new ChangeHistory(HexFormat.of().parseHex(OLD));

  private static ChangePosition at(int number) {
    return new ChangePosition(0, 0, number, number, number, 0, number, false);
  }

  private void add(int number) {
    history.add(at(number));
    history = new ChangeHistory(history.toBytes());
  }

  private IntStream afterTombstones(int first, int last) {
    return IntStream.rangeClosed(first, last).filter(n -> history.mayHaveTombstoneBefore(at(n)));
  }

  @Test
  void anyChangeThatAnEarlierReleaseReadMayHaveHadATombstone() {
    IntStream.rangeClosed(3, 6).forEach(this::add);
    assertThat(afterTombstones(1, 6)).containsExactly(1, 2, 3, 4);
  }

  @Test
  void laterChangesDoNotInheritThatDoubt() {
    add(3);
    history.forgetAll();
    IntStream.rangeClosed(4, 6).forEach(this::add);
    assertThat(afterTombstones(4, 6)).containsExactly(4);
  }
}
