package io.tidemark.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.tidemark.protocol.Role;
import io.tidemark.server.CommandFailure;
import io.tidemark.server.node.NodeConfig;
import io.tidemark.server.node.ProtocolVersion;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The process of one local node, which may or may not be running. */
record NodeProcess(NodeConfig config, int peerPort, Path clusterFolder) {
  private static final Duration PORT_RELEASE = Duration.ofSeconds(3);

  int sqlPort() {
    return config.sqlAddress().getPort();
  }

  boolean servesSql() {
    return Role.servesSql(config.roles());
  }

  Path logFolder() {
    return clusterFolder.resolve("logs");
  }

  Path logFile() {
    return logFolder().resolve(config.name() + ".log");
  }

  Path pidFile() {
    return clusterFolder.resolve("pids").resolve(config.name() + ".pid");
  }

  Optional<ProcessHandle> running() {
    long pid;
    try {
      pid = Long.parseLong(Files.readString(pidFile()).strip());
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
    // The id may have gone to another process since. A dead one that awaits its parent has no
    // arguments either.
    return ProcessHandle.of(pid).filter(process -> argumentsOf(process).containsAll(identity()));
  }

  /** Returns whether it runs, and would refuse this build's nodes. Before 0.4.0 none said which. */
  boolean runsOtherProtocol() {
    List<String> arguments = running().map(NodeProcess::argumentsOf).orElse(List.of());
    return !arguments.isEmpty() && !arguments.contains(protocolOption());
  }

  /** On Linux, Java gives no arguments at all if they are longer than a page. */
  private static List<String> argumentsOf(ProcessHandle process) {
    if (System.getProperty("os.name").equals("Linux")) {
      try {
        byte[] line = Files.readAllBytes(Path.of("/proc/" + process.pid(), "cmdline"));
        return Splitter.on('\0').omitEmptyStrings().splitToList(new String(line, UTF_8));
      } catch (IOException ended) {
        return List.of();
      }
    }
    return List.of(process.info().arguments().orElse(new String[0]));
  }

  private static String protocolOption() {
    return "--protocol=" + ProtocolVersion.CURRENT;
  }

  NodeStatus status() {
    return new NodeStatus(
        config.name().name(),
        roleNames(),
        running().map(ProcessHandle::pid).orElse(null),
        config.dataDir().toString(),
        servesSql() ? sqlPort() : null,
        logFile().toString());
  }

  /** Otherwise another cluster on the same ports could be taken for this one. */
  void checkPortsAreFree() throws InterruptedException {
    // A process that was just killed keeps its sockets until its memory is returned.
    long start = System.nanoTime();
    for (int port : List.of(sqlPort(), peerPort, peerPort + 1)) {
      while (!isFree(port)) {
        if (System.nanoTime() - start > PORT_RELEASE.toNanos()) {
          throw new CommandFailure(
              "%s needs port %d, which is in use. A new cluster can take another --base-port."
                  .formatted(config.name(), port));
        }
        Thread.sleep(50);
      }
    }
  }

  /** A node opens its port once it has checked its folder. */
  boolean listens() {
    try (var _ = new Socket(config.sqlAddress().getAddress(), peerPort)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(config.sqlAddress().getAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns where a gateway says whether it is ready. */
  URI readyPage() {
    return URI.create(
        "%s://%s/ready".formatted(config.credentials() == null ? "http" : "https", httpAddress()));
  }

  private String httpAddress() {
    return host() + ":" + (peerPort + 1);
  }

  List<String> command(boolean warmUp) {
    List<String> command = new ArrayList<>();
    if (config.roles().equals(Set.of(Role.WORKER)) || config.roles().contains(Role.SERVING)) {
      // Among hundreds of equals, the coordinators would miss their heartbeats. Nor must a serving
      // node's queries go ahead of the workers' lanes.
      command.addAll(List.of("nice", "-n", "5"));
    }
    command.add(launcher());
    command.add("node");
    command.addAll(identity());
    command.add(protocolOption());
    command.addAll(settings());
    if (warmUp) {
      command.add("--warm-up");
    }
    config.lostWorkers().forEach(worker -> command.add("--lost-workers=" + worker));
    if (servesSql()) {
      command.add("--http=" + httpAddress());
    }
    if (config.credentials() != null) {
      command.add("--credentials=" + config.credentials().folder());
    }
    return command;
  }

  static String launcher() {
    return Path.of(System.getProperty("tidemark.home"), "bin", "tidemark").toString();
  }

  private String host() {
    return config.sqlAddress().getHostString();
  }

  private List<String> identity() {
    return List.of("--name=" + config.name(), "--cluster-id=" + config.clusterId());
  }

  private List<String> settings() {
    String coordinators =
        config.coordinators().entrySet().stream()
            .map(entry -> entry.getKey() + "=" + entry.getValue())
            .collect(Collectors.joining(","));
    return List.of(
        "--data-dir=" + config.dataDir(),
        "--roles=" + String.join(",", roleNames()),
        "--coordinators=" + coordinators,
        "--listen=" + config.listen(),
        "--sql=" + host() + ":" + sqlPort(),
        "--machine=" + config.machine(),
        "--zone=" + config.zone(),
        "--lanes=" + config.lanes(),
        "--memory=" + config.memoryBytes(),
        "--shards=" + config.shards(),
        "--workers=" + config.workers(),
        "--grouped-from=" + config.groupedFrom());
  }

  private List<String> roleNames() {
    return config.roles().stream().map(role -> role.name().toLowerCase(Locale.ROOT)).toList();
  }
}
