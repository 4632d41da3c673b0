package io.tidemark.testkit;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A real Kafka broker on loopback, in a process of its own, run from this JVM's class path. {@code
 * TIDEMARK_BROKER_JAVA_OPTS} has further options for its JVM.
 */
public final class KafkaBroker implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(90);
  private static final String HOST = "127.0.0.1";
  private static final String CLUSTER_ID = Uuid.randomUuid().toString();

  /**
   * How to run a broker.
   *
   * @param dir holds its settings, its output and its topics
   * @param cpus a CPU list for taskset, or null for all
   * @param settings broker settings that override the defaults
   */
  public record Options(
      Path dir,
      int port,
      int controllerPort,
      int heapMegabytes,
      @Nullable String cpus,
      Map<String, String> settings) {}

  private final Options options;
  private final Thread exitHook = new Thread(this::kill);
  private volatile @Nullable Process process;

  private KafkaBroker(Options options) {
    this.options = options;
  }

  /** Starts a small broker on free ports, and returns once it serves clients. */
  public static KafkaBroker start(Path dir) {
    int port = FreePorts.range(2);
    return start(new Options(dir, port, port + 1, 512, null, Map.of()));
  }

  /** Starts a broker, with the topics that its folder already holds. */
  public static KafkaBroker start(Options options) {
    KafkaBroker broker = new KafkaBroker(options);
    Runtime.getRuntime().addShutdownHook(broker.exitHook);
    try {
      broker.restart();
    } catch (RuntimeException e) {
      broker.close();
      throw e;
    }
    return broker;
  }

  /** Returns the value for a client's {@code bootstrap.servers}. */
  public String address() {
    return HOST + ":" + options.port();
  }

  /** Starts a further broker, with the id 2, in this one's cluster. */
  public KafkaBroker startSecond(Path dir, Map<String, String> settings) {
    int port = FreePorts.range(1);
    Map<String, String> all = new TreeMap<>(settings);
    all.put("node.id", "2");
    all.put("process.roles", "broker");
    all.put("listeners", "PLAINTEXT://" + HOST + ":" + port);
    return start(
        new Options(dir, port, options.controllerPort(), options.heapMegabytes(), null, all));
  }

  public long pid() {
    return requireNonNull(process, "the broker is stopped").pid();
  }

  /** Returns the folder that holds one folder for each partition. */
  public Path logDir() {
    return options.dir().resolve("logs").toAbsolutePath();
  }

  /** Returns a new client, which the caller closes. */
  public Admin admin() {
    return Admin.create(Map.of("bootstrap.servers", address()));
  }

  public void createTopic(String name, int partitions) {
    createTopic(name, partitions, Map.of());
  }

  public void createTopic(String name, int partitions, Map<String, String> settings) {
    try (Admin admin = admin()) {
      NewTopic topic = new NewTopic(name, partitions, (short) 1).configs(settings);
      admin.createTopics(List.of(topic)).all().get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException("cannot create topic " + name, e);
    }
  }

  /** Removes the records before an offset from a topic's first partition, as retention does. */
  public void expire(String topic, long before) {
    try (Admin admin = admin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(before)))
          .all()
          .get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException("cannot remove records of topic " + topic, e);
    }
  }

  /** Stops the broker as in a crash. Its topics stay. */
  public void kill() {
    Process running = process;
    if (running != null) {
      running.destroyForcibly().onExit().join();
      process = null;
    }
  }

  /** Starts the broker again on the same ports, and returns once it serves clients. */
  public void restart() {
    kill();
    try {
      Path settings = writeSettings();
      if (!Files.exists(logDir().resolve("meta.properties"))) {
        format(settings);
      }
      Process started = launch("kafka.Kafka", settings.toString());
      process = started;
      awaitListening(started);
      try (Admin admin = admin()) {
        while (admin.describeCluster().nodes().get().isEmpty()) {
          Thread.sleep(50);
        }
      }
    } catch (IOException | InterruptedException | ExecutionException e) {
      throw new IllegalStateException("cannot start Kafka; see " + output(), e);
    }
  }

  @Override
  public void close() {
    kill();
    Runtime.getRuntime().removeShutdownHook(exitHook);
  }

  private Path output() {
    return options.dir().resolve("broker.log");
  }

  private Path writeSettings() throws IOException {
    String controller = HOST + ":" + options.controllerPort();
    Map<String, String> settings = new TreeMap<>();
    settings.put("node.id", "1");
    settings.put("process.roles", "broker,controller");
    settings.put("listeners", "PLAINTEXT://" + address() + ",CONTROLLER://" + controller);
    settings.put("controller.listener.names", "CONTROLLER");
    settings.put("controller.quorum.voters", "1@" + controller);
    settings.put("log.dirs", logDir().toString());
    settings.put("auto.create.topics.enable", "false");
    settings.put("offsets.topic.replication.factor", "1");
    settings.put("transaction.state.log.replication.factor", "1");
    settings.put("transaction.state.log.min.isr", "1");
    settings.put("transaction.state.log.num.partitions", "1");
    // A killed broker cannot register again until its old session has run out.
    settings.put("broker.heartbeat.interval.ms", "250");
    settings.put("broker.session.timeout.ms", "3000");
    settings.put("log.cleaner.backoff.ms", "200");
    settings.put("log.cleaner.dedupe.buffer.size", "8388608");
    settings.put("log.initial.task.delay.ms", "1000");
    settings.put("log.retention.check.interval.ms", "1000");
    settings.put("log.segment.delete.delay.ms", "1000");
    settings.putAll(options.settings());
    Files.createDirectories(options.dir());
    return Files.write(
        options.dir().resolve("server.properties"),
        settings.entrySet().stream().map(Object::toString).toList());
  }

  private void format(Path settings) throws IOException, InterruptedException {

    Process tool =
        launch("kafka.tools.StorageTool", "format", "-t", CLUSTER_ID, "-c", settings.toString());
    if (tool.waitFor() != 0) {
      throw new IOException("formatting failed");
    }
  }

  private Process launch(String mainClass, String... arguments) throws IOException {
    // With no settings of its own, logback would write every debug line.
    Path logging =
        Files.writeString(
            options.dir().resolve("logback.xml"),
            """
            <configuration>
              <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
                <encoder><pattern>%d %level %logger %msg%n</pattern></encoder>
              </appender>
              <root level="WARN"><appender-ref ref="out"/></root>
            </configuration>
            """);
    List<String> command = new ArrayList<>();
    if (options.cpus() != null) {
      command.addAll(List.of("taskset", "-c", options.cpus()));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Stream.of(System.getenv().getOrDefault("TIDEMARK_BROKER_JAVA_OPTS", "").split(" ", -1))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.addAll(
        List.of(
            "-Xmx" + options.heapMegabytes() + "m",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dlogback.configurationFile=" + logging,
            "-cp",
            System.getProperty("java.class.path"),
            mainClass));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(output().toFile()))
        .start();
  }

  private void awaitListening(Process started) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        new Socket(InetAddress.getLoopbackAddress(), options.port()).close();
        return;
      } catch (IOException refused) {
        if (!started.isAlive() || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
          throw refused;
        }
        Thread.sleep(50);
      }
    }
  }
}
