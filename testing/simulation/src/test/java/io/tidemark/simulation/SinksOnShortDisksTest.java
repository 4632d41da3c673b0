package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backlogs give way before all sources and writes have to wait for the disks. */
class SinksOnShortDisksTest {
  private static final String SINK =
      "CREATE SINK %s FROM %s WITH (connector = 'simulated', topic = '%1$s', envelope = 'upsert', key = 'id')";

  private final Payments nodes = new Payments(SimulatedCluster.Shape.small(3));

  @Test
  void aBriefShortageSparesABacklogThatIsAllThatGrows() {
    nodes.runAndWait("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    nodes.runAndWait("INSERT INTO notes VALUES (1, '')");
    nodes.runAndWait(SINK.formatted("out", "notes"));
    nodes.runAndWait("ALTER SINK out PAUSE");
    for (int n = 0; n < 20; n++) {
      nodes.runAndWait("UPDATE notes SET body = repeat(md5('%d'), 30)".formatted(n));
    }

    nodes.disk(1).setCapacity(nodes.disk(1).usedBytes() * 107 / 100);
    nodes.simulation.runFor(Duration.ofSeconds(5));
    nodes.disk(1).setCapacity(1 << 30);
    nodes.runAndWait("ALTER SINK out RESUME");
    nodes.simulation.runFor(Duration.ofSeconds(5));

    assertThat(nodes.cluster.topics.of("out")).hasSize(21);
  }

  @Test
  void aWorkersSilenceIsNoShortage() {
    nodes.runAndWait("CREATE TABLE pages (id int PRIMARY KEY, body text)");
    nodes.runAndWait(SINK.formatted("out", "pages"));
    nodes.runAndWait("ALTER SINK out PAUSE");
    nodes.runAndWait(
        "INSERT INTO pages SELECT n, md5(n || 'a') || md5(n || 'b') FROM generate_series(1, 5000) n");
    nodes.simulation.runFor(Duration.ofSeconds(5));

    for (int away = 1; away <= 2; away++) {
      nodes.simulation.network().isolate(List.of(nodes.node(away).id()));
      nodes.simulation.runFor(Duration.ofSeconds(33));
      nodes.simulation.network().heal();
      assertThat(nodes.pay(0, 200)).isTrue();
    }

    assertThat(nodes.query("SELECT state FROM tidemark.sinks")).containsExactly("paused");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void backlogsCountTogetherButASmallOneIsSpared(int largeOnes) {
    nodes.cluster.topics.away = true;
    nodes.runAndWait("CREATE TABLE pages (id int PRIMARY KEY, body text)");
    nodes.runAndWait("CREATE TABLE notes (id int PRIMARY KEY)");
    nodes.runAndWait(SINK.formatted("small", "notes"));
    IntStream.range(0, largeOnes)
        .forEach(n -> nodes.runAndWait(SINK.formatted("large" + n, "pages")));
    nodes.runAndWait("INSERT INTO notes VALUES (1)");
    nodes.runAndWait(
        "INSERT INTO pages SELECT n, md5(n || 'a') || md5(n || 'b') || md5(n || 'c') FROM generate_series(1, 5000) n");

    IntStream.range(0, 3)
        .mapToObj(nodes::disk)
        .forEach(disk -> disk.setCapacity(disk.usedBytes() * 107 / 100));
    nodes.simulation.runFor(Duration.ofSeconds(15));
    assertThat(nodes.query("SELECT state FROM tidemark.sinks")).doesNotContain("stopped");
    nodes.simulation.runFor(Duration.ofSeconds(25));

    List<String> stopped =
        nodes.query("SELECT name, error FROM tidemark.sinks WHERE state = 'stopped'");
    assertThat(stopped)
        .hasSize(Math.min(1, largeOnes))
        .allMatch(sink -> sink.matches("large. its backlog was about to fill a disk.*"));
  }
}
