package io.tidemark.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.wire.Readers;
import io.tidemark.types.NodeMemory;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The short path behaves the same when its loop is full, and other threads make its reads. */
class OffloadedReadsTest extends ShortPathTest {
  @Override
  GatewayLimits limits() {
    return new GatewayLimits(1, new Readers(2, 0), 1, NodeMemory.ofProcess(false), 8, List.of());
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
