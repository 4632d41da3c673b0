package io.tidemark.systemtests.operations;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.yaml.snakeyaml.Yaml;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Renders the Helm chart, and runs its pods' one command as processes. Each pod has an address on
 * loopback for its network, and folders for its volumes.
 */
@Timeout(300)
class ChartTest {
  private static final String HELM =
      Path.of(System.getProperty("user.home"), ".cache/tidemark/helm/bin/helm").toString();
  private static final String CHART = Commands.home().resolve("deploy/chart").toString();

  /** The number of the serving pod, which comes after the usual ones. */
  private static final int SERVING = 4;

  private static final int PODS = SERVING + 1;

  @TempDir Path dir;

  private final int port = FreePorts.range(3);
  private final Map<Integer, Process> running = new HashMap<>();
  private final int[] disks = new int[PODS];
  private final int[] moves = new int[PODS];
  private String password = "";
  private List<JsonNode> sets = List.of();

  @AfterEach
  void killAll() throws InterruptedException {
    for (int pod : List.copyOf(running.keySet())) {
      kill(pod);
    }
  }

  @Test
  void theChartIsSoundAndRefusesWhatCannotWork() {
    Commands.run(HELM, "lint", "--strict", CHART, "--set=image=tidemark:1").checkedOutput();

    assertThatThrownBy(() -> render("replicas=2", "Service")).hasMessageContaining("replicas");
    assertThatThrownBy(() -> render("memory=8", "Service")).hasMessageContaining("memory");
  }

  @Test
  void queriesGoToServingNodesFromEightPodsOn() {
    assertThat(podsOf("shop-queries", "replicas=7")).containsExactly("7 of shop");
    assertThat(podsOf("shop-queries", "replicas=8")).containsExactly("2 of shop-serving");
    assertThat(podsOf("shop-queries", "replicas=8,serving.replicas=0"))
        .containsExactly("8 of shop");
    assertThat(podsOf("shop-queries", "serving.replicas=1")).containsExactly("1 of shop-serving");
    assertThat(podsOf("shop", "replicas=8")).containsExactly("8 of shop");
  }

  @Test
  void addingPodsChangesNoTemplateAndSoRestartsNone() {
    List<JsonNode> before = render("replicas=8,serving.replicas=1", "StatefulSet");
    List<JsonNode> after = render("replicas=9,serving.replicas=2", "StatefulSet");

    assertThat(after.stream().map(set -> set.at("/spec/template")))
        .isEqualTo(before.stream().map(set -> set.at("/spec/template")).toList());
  }

  @Test
  void oneCommandCreatesRestartsAndJoinsButNeverStartsASecondCluster() throws Exception {
    String values =
        "replicas=%d,cpus=1,memoryGiB=1,port=%d,nodeOptions={--shards=8}".formatted(SERVING, port);
    sets = render(values + ",serving.replicas=1,serving.cpus=1,serving.memoryGiB=1", "StatefulSet");
    password =
        Commands.run(Commands.tidemark("credentials", "--dir=" + dir.resolve("secret")))
            .checkedOutput()
            .lines()
            .toList()
            .getLast();
    start(0, 1, 2, 3, SERVING);
    awaitAllReady();
    awaitSql(3, "CREATE TABLE kept (n int); INSERT INTO kept VALUES (7)");
    assertThat(awaitSql(SERVING, "SELECT n FROM kept")).isEqualTo("7");
    assertThat(awaitSql(0, "SELECT name FROM tidemark.nodes WHERE roles = 'serving'"))
        .isEqualTo("shop-serving-0");

    killAll();
    start(0, 1, 2, 3);
    assertThat(awaitSql(0, "SELECT n FROM kept")).isEqualTo("7");

    // A pod loses its disk, and comes back at another address.
    kill(0);
    disks[0]++;
    moves[0]++;
    start(0);
    awaitAllReady();
    awaitSql(0, "INSERT INTO kept VALUES (8)");

    // All coordinators get empty disks, so that only the fourth pod knows of the cluster.
    for (int pod = 0; pod < 3; pod++) {
      kill(pod);
      disks[pod]++;
    }
    start(0, 1, 2);
    // They hear of the cluster in time, or else the fourth worker that theirs needs refuses it.
    eventually()
        .until(() ->
            Files.readString(logOf(1)).contains("waits for an operator")
                || Files.readString(logOf(3)).contains("both created with the id"));
    assertThatThrownBy(() -> query(1, "SELECT current_epoch()"))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("57P03"));

    for (int pod = 0; pod < 3; pod++) {
      kill(pod);
      disks[pod]--;
    }
    start(0, 1, 2);
    assertThat(awaitSql(1, "SELECT sum(n) FROM kept")).isEqualTo("15");
  }

  /** Describes the pods that a service leads to. */
  private static List<String> podsOf(String service, String values) {
    List<JsonNode> selectors =
        render(values, "Service").stream()
            .filter(each -> nameOf(each).equals(service))
            .map(each -> each.at("/spec/selector"))
            .toList();
    return render(values, "StatefulSet").stream()
        .filter(set -> selectors.contains(set.at("/spec/template/metadata/labels")))
        .map(set -> set.at("/spec/replicas").asInt() + " of " + nameOf(set))
        .toList();
  }

  private static String nameOf(JsonNode object) {
    return object.at("/metadata/name").asString();
  }

  private String nameOf(int pod) {
    return nameOf(setOf(pod)) + "-" + pod % SERVING;
  }

  private JsonNode setOf(int pod) {
    return sets.get(pod / SERVING);
  }

  private JsonNode containerOf(int pod) {
    return setOf(pod).at("/spec/template/spec/containers/0");
  }

  /** Returns the chart's objects of one kind. */
  private static List<JsonNode> render(String values, String kind) {
    String yaml =
        Commands.run(
                HELM, "template", "shop", CHART, "-n", "sales", "--set=image=tidemark:1," + values)
            .checkedOutput();
    return StreamSupport.stream(new Yaml().loadAll(yaml).spliterator(), false)
        .map(JsonMapper.shared()::<JsonNode>valueToTree)
        .filter(object -> object.path("kind").asString().equals(kind))
        .toList();
  }

  private void start(int... pods) throws IOException {
    Path hosts = dir.resolve("hosts");
    Files.writeString(
        hosts,
        IntStream.range(0, PODS)
            .mapToObj(pod ->
                "%s %s.%s.sales.svc\n"
                    .formatted(
                        addressOf(pod), nameOf(pod), setOf(pod).at("/spec/serviceName").asString()))
            .collect(Collectors.joining("", "127.0.0.1 localhost\n", "")));
    for (int pod : pods) {
      Map<String, String> variables = variablesOf(pod);
      Map<String, String> inPod = new HashMap<>();
      variables.forEach((name, value) -> inPod.put("$(" + name + ")", value));
      inPod.put("0.0.0.0", addressOf(pod));
      inPod.put("/var/lib/tidemark", dir.resolve(pod + "-disk" + disks[pod]).toString());
      inPod.put("/etc/tidemark", dir.resolve("secret").toString());
      List<String> arguments = new ArrayList<>();
      containerOf(pod).path("args").forEach(argument -> arguments.add(argument.asString()));
      inPod.forEach((from, to) -> arguments.replaceAll(argument -> argument.replace(from, to)));
      ProcessBuilder node = Commands.tidemark(arguments.toArray(String[]::new));
      node.environment()
          .merge(
              "TIDEMARK_JAVA_OPTS",
              variables.get("TIDEMARK_JAVA_OPTS") + " -Djdk.net.hosts.file=" + hosts,
              (usual, own) -> usual + " " + own);
      running.put(pod, node.redirectErrorStream(true).redirectOutput(logOf(pod).toFile()).start());
    }
  }

  private Map<String, String> variablesOf(int pod) {
    Map<String, String> fields =
        Map.of("metadata.name", nameOf(pod), "spec.nodeName", "host" + pod);
    Map<String, String> variables = new HashMap<>();
    for (JsonNode variable : containerOf(pod).path("env")) {
      String field = variable.at("/valueFrom/fieldRef/fieldPath").asString("");
      variables.put(
          variable.path("name").asString(),
          variable.path("value").asString(fields.getOrDefault(field, "")));
    }
    return variables;
  }

  private void kill(int pod) throws InterruptedException {
    running.remove(pod).destroyForcibly().waitFor();
  }

  private void awaitAllReady() {
    for (String probe : List.of("startupProbe", "livenessProbe", "readinessProbe")) {
      for (int pod : running.keySet()) {
        JsonNode get = containerOf(pod).path(probe).path("httpGet");
        String url =
            "%s://%s:%d%s"
                .formatted(
                    get.path("scheme").asString(),
                    addressOf(pod),
                    get.path("port").asInt(),
                    get.path("path").asString());
        eventually().until(() -> Commands.run("curl", "-fsk", "--noproxy", "*", url).status() == 0);
      }
    }
  }

  private String addressOf(int pod) {
    return "127.0.%d.%d".formatted(1 + moves[pod], 1 + pod);
  }

  private Path logOf(int pod) {
    return dir.resolve(pod + ".log");
  }

  private String awaitSql(int pod, String sql) throws SQLException {
    return Waiting.firstAnswer(() -> query(pod, sql), "08001", "57P03");
  }

  private String query(int pod, String sql) throws SQLException {
    String url = "jdbc:postgresql://%s:%d/tidemark?sslmode=require".formatted(addressOf(pod), port);
    try (Connection connection = DriverManager.getConnection(url, "tidemark", password)) {
      return Sql.run(connection, sql);
    }
  }
}
