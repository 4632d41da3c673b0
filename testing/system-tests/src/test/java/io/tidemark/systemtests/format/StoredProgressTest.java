package io.tidemark.systemtests.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.codec.Codec;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each stored field of a source's progress must reach the component that has its name. */
class StoredProgressTest {
  @Test
  void whatTheReleasesStoredIsATopicsState() {
    Map<String, Object> old = new HashMap<>();
    old.put("marks", new int[] {1});
    old.put("completeMillis", 2);
    old.put("currentMillis", 3);
    old.put("beganMillis", 4);
    old.put("deletesGoneMillis", 5);
    old.put("sightedMillis", 6);
    old.put("keysChecked", true);
    old.put("tailDoubts", Map.of(7, "TRUNCATED"));

    SourceProgress read = Codec.decode(Codec.encode(old), SourceProgress.class);

    assertThat(
            new long[] {
              read.completeMillis(), read.currentMillis(), read.beganMillis(), read.sightedMillis()
            })
        .containsExactly(2, 3, 4, 6);
    TopicState topic = (TopicState) read.connector();
    assertThat(topic.marks()).containsExactly(1);
    assertThat(topic.deletesGoneMillis()).isEqualTo(5);
    assertThat(topic.keysChecked()).isTrue();
    assertThat(topic.hasTrustedGap()).isFalse();
    assertThat(topic.isTruncated()).isTrue();
    assertThat(topic.leaderProofs()).isNull();
  }

  @Test
  void anotherConnectorsStateStaysItsOwn() {
    SourceProgress progress =
        new SourceProgress("log", new long[1], new long[1], 0, 0, 0, ConnectorState.none());

    assertThat(Codec.decode(Codec.encode(progress), SourceProgress.class).connector())
        .isEqualTo(ConnectorState.none());
  }
}
