package io.tidemark.connectors.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.kafka.client.TopicLink.Layout;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class LayoutTest {
  private static final Uuid TOPIC = new Uuid(1, 1);
  private static final Layout KNOWN = layout(TOPIC, Map.of(0, 3, 1, 5));

  @Test
  void oneEarlierLeaderMakesALayoutOlder() {
    assertThat(layout(TOPIC, Map.of(0, 4, 1, 4)).isOlderThan(KNOWN)).isTrue();
    assertThat(KNOWN.isOlderThan(KNOWN)).isFalse();
  }

  @Test
  void soDoesAMissingPartition() {
    assertThat(layout(TOPIC, Map.of(0, 3)).isOlderThan(KNOWN)).isTrue();
  }

  @Test
  void newPartitionsAndRecreatedTopicsCountTheirLeadersAnew() {
    assertThat(layout(TOPIC, Map.of(0, 3, 1, 5, 2, 0)).isOlderThan(KNOWN)).isFalse();
    assertThat(layout(new Uuid(2, 2), Map.of(0, 0, 1, 0)).isOlderThan(KNOWN)).isFalse();
  }

  private static Layout layout(Uuid id, Map<Integer, Integer> leaderEpochs) {
    return new Layout(id, leaderEpochs.size(), Map.of(), leaderEpochs, Set.of());
  }
}
