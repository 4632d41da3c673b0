package io.tidemark.systemtests.operations;

import static io.tidemark.testkit.Waiting.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.Launcher;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Archives of a stopped cluster of three nodes, in the folder {@code cluster}, and its backup. */
final class StoredArchives {
  static final Path HOME = Commands.home().resolve("testing/system-tests/stored");
  static final LocalCluster.Options OPTIONS = new LocalCluster.Options(3, 0, "1g", 4, "", "");

  private static final Pattern PORT = Pattern.compile("(?<=basePort\" : |127\\.0\\.0\\.1:)\\d+");

  private StoredArchives() {}

  /** Returns a folder's archives: those of all releases, or of the one in {@code -Drelease}. */
  static List<Path> in(Path folder) throws IOException {
    return filesIn(folder).stream()
        .filter(file -> file.toString().endsWith(".tar.gz"))
        .filter(file -> file.getFileName().toString().startsWith(System.getProperty("release", "")))
        .toList();
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  static String releaseOf(Path archive) {
    return archive.getFileName().toString().replace(".tar.gz", "");
  }

  /** Starts a new cluster of this build, or of the one in {@code -Dstore.build}. */
  static LocalCluster startToStore(Path dir, String... arguments) {
    return LocalCluster.start(dir.resolve("cluster"), OPTIONS, storingBuild(), Map.of(), arguments);
  }

  /** Has the same build write the folder {@code backup}. */
  static void backUp(LocalCluster cluster, Path dir) {
    ProcessBuilder backup =
        storingBuild()
            .tidemark(
                "backup", "--gateway=" + cluster.sqlPort(0), "--dir=" + dir.resolve("backup"));

    Commands.run(backup).checkedOutput();
  }

  private static Launcher storingBuild() {
    String build = System.getProperty("store.build");
    return build == null ? Launcher.THIS_BUILD : new Launcher(Path.of(build), false);
  }

  /** Starts a new cluster from the backup of an archive that has been unpacked. */
  static LocalCluster restore(Path dir) {
    return LocalCluster.start(
        dir.resolve("restored"), OPTIONS, Map.of(), "--restore=" + dir.resolve("backup"));
  }

  /** Starts a new cluster from the newest point of its continuous backup. */
  static LocalCluster restorePoint(Path dir) {
    return LocalCluster.start(
        dir.resolve("point"), OPTIONS, Map.of(), "--restore=file://" + dir.resolve("continuous"));
  }

  /** Returns the names and queries in its file {@code views.txt}. */
  static Map<String, String> views(Path dir) throws IOException {
    Map<String, String> views = new LinkedHashMap<>();
    for (String line : Files.readAllLines(dir.resolve("views.txt"))) {
      if (!line.isBlank() && !line.startsWith("#")) {
        String[] parts = line.split(": ", 2);
        views.put(parts[0], parts[1]);
      }
    }
    return views;
  }

  /** Starts a broker whose topics lie in {@code kafka/logs}, and never expire by themselves. */
  static KafkaBroker startKafka(Path dir) {
    int port = FreePorts.range(2);
    Map<String, String> settings =
        Map.of("log.retention.ms", "-1", "log.index.size.max.bytes", "4096");
    return KafkaBroker.start(
        new KafkaBroker.Options(dir.resolve("kafka"), port, port + 1, 512, null, settings));
  }

  /** Restores an earlier release's backup as a new cluster, runs a script there, and kills it. */
  static void fill(Path dir, String origin, String script) throws Exception {
    Path earlier = Files.createDirectory(dir.resolve(origin));
    unpack(HOME.resolve(origin + ".tar.gz"), earlier);
    try (KafkaBroker kafka = startKafka(dir);
        LocalCluster cluster = startToStore(dir, "--restore=" + earlier.resolve("backup"))) {
      new StoredScript(cluster, kafka, dir).run(script);
      cluster.killAll();
    }
  }

  static String resource(String name) throws IOException {
    try (InputStream in = StoredStateTest.class.getResourceAsStream("/stored/" + name)) {
      return new String(requireNonNull(in).readAllBytes(), UTF_8);
    }
  }

  private static void unpack(Path archive, Path dir) {
    Commands.run("tar", "-xzf", archive.toString(), "-C", dir.toString()).checkedOutput();
  }

  static void pack(Path dir, Path archive, String... others) throws IOException {
    Files.createDirectories(archive.toAbsolutePath().getParent());
    ProcessBuilder tar =
        new ProcessBuilder("tar", "-czSf", archive.toString(), "-C", dir.toString());
    // The ballast for a full disk is many megabytes of noise, and a node writes it again.
    tar.command().addAll(List.of("--exclude=reserve", "--owner=0", "--group=0", "backup"));
    Stream.of("cluster.json", "node1", "node2", "node3")
        .forEach(name -> tar.command().add("cluster/" + name));
    tar.command().addAll(List.of(others));
    Commands.run(tar).checkedOutput();
  }

  /** Unpacks an archive, and starts its cluster on free ports. */
  static LocalCluster start(Path archive, Path dir) throws IOException {
    return start(dir, unpackOnFreePorts(archive, dir));
  }

  /**
   * Does the same, after one start for each of the texts that ends with SIGKILL for all nodes as
   * soon as one has logged it.
   */
  static LocalCluster startAfterKills(Path archive, Path dir, String... texts) throws Exception {
    int port = unpackOnFreePorts(archive, dir);
    Path logs = Files.createDirectory(dir.resolve("cluster/logs"));
    Path pids = Files.createDirectory(dir.resolve("cluster/pids"));
    for (String text : texts) {
      Process up = Commands.tidemark("cluster", "up", "--dir=" + dir.resolve("cluster")).start();
      try {
        eventually().pollInterval(Duration.ofMillis(5)).until(() -> anyContains(logs, text));
      } finally {
        List<ProcessHandle> processes = new ArrayList<>(List.of(up.toHandle()));
        for (Path pid : filesIn(pids)) {
          ProcessHandle.of(Long.parseLong(Files.readString(pid).strip())).ifPresent(processes::add);
        }
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
      }
      for (Path log : filesIn(logs)) {
        Files.delete(log);
      }
    }
    return start(dir, port);
  }

  private static boolean anyContains(Path folder, String text) throws IOException {
    for (Path file : filesIn(folder)) {
      if (new String(Files.readAllBytes(file), UTF_8).contains(text)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first of the ports. */
  private static int unpackOnFreePorts(Path archive, Path dir) throws IOException {
    unpack(archive, dir);
    int port = FreePorts.range(30);
    Path description = dir.resolve("cluster/cluster.json");
    String stored = Files.readString(description);
    int shift = port - JsonMapper.shared().readTree(stored).get("basePort").asInt();
    Files.writeString(
        description,
        PORT.matcher(stored).replaceAll(found -> "" + (Integer.parseInt(found.group()) + shift)));
    return port;
  }

  private static LocalCluster start(Path dir, int port) {
    int shards =
        JsonMapper.shared().readTree(dir.resolve("cluster/cluster.json")).get("shards").asInt();
    return LocalCluster.start(
        dir.resolve("cluster"), new LocalCluster.Options(3, port, "1g", shards, "", ""));
  }
}
