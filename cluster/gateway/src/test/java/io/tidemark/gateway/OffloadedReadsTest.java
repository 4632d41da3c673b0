package io.tidemark.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.wire.Readers;
import io.tidemark.types.NodeMemory;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The short path behaves the same when its loop is full, and other threads make its reads and send
 * its replies.
 */
class OffloadedReadsTest extends ShortPathTest {
  @Override
  GatewayLimits limits() {
    return new GatewayLimits(1, new Readers(2, 0), 1, NodeMemory.ofProcess(false), 8, List.of());
  }

  @Test
  void clientsThatAskTogetherAndReadLateGetTheirOwnRepliesInOrder() throws Exception {
    String sql = "SELECT %d, repeat('x', 15000)";
    client.query(sql.formatted(0));
    List<WireClient> clients = List.of(client, connect(), connect());
    int count = 600 * clients.size();
    for (int i = 0; i < count; i++) {
      clients.get(i % clients.size()).message('Q', sql.formatted(i)).send();
      Thread.sleep(i % clients.size() == 0 ? 1 : 0);
    }

    for (int i = 0; i < count; i++) {
      assertThat(clients.get(i % clients.size()).untilReady().get(1)).startsWith("row " + i + "|x");
    }
    clients.get(1).close();
    clients.get(2).close();
  }

  @Test
  void otherThreadsRead() throws IOException {
    String keys =
        IntStream.range(0, 500).mapToObj(Integer::toString).collect(joining(",", "{", "}"));
    while (cluster.readingThreads.stream().noneMatch(name -> name.startsWith("short-read"))) {
      assertThat(client.value("SELECT count(*) FROM notes WHERE n = ANY ('%s')".formatted(keys)))
          .isEqualTo("0");
    }
  }
}
