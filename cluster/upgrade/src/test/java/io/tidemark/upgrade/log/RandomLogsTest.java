package io.tidemark.upgrade.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.runtime.codec.Codec;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Replays logs of random, interleaved DDL, each of which ends with the snapshot that release 0.3.0
 * made of it. This also guards what the frozen code shares with today's, such as {@code Catalog}.
 */
class RandomLogsTest {
  @Test
  void eachLogLeadsToTheStateThatItsReleaseHad() throws IOException {
    int logs = 0;
    try (DataInputStream in =
        new DataInputStream(
            new GZIPInputStream(getClass().getResourceAsStream("random-logs.gz")))) {
      for (int entries = in.readInt(); entries > 0; entries = in.readInt()) {
        ClusterState state = ClusterState.empty();
        for (int i = 1; i < entries; i++) {
          OldLogs.replay(state, Codec.decode(in.readNBytes(in.readInt()), CommitLogRecord.class));
        }
        ClusterState expected = ClusterState.restore(in.readNBytes(in.readInt()));
        assertThat(withoutMessages(state))
            .as("log %d", logs++)
            .isEqualTo(withoutMessages(expected));
      }
    }
    assertThat(logs).isEqualTo(60);
  }

  /** A refusal must keep its code, but may be reworded. Release 0.3.0 did not store its origin. */
  private static JsonNode withoutMessages(ClusterState state) {
    JsonNode tree = CBORMapper.shared().readTree(state.snapshot());
    tree.findParents("message")
        .forEach(refusal -> ((ObjectNode) refusal).remove(List.of("message", "origin")));
    return tree;
  }
}
