package io.tidemark.systemtests.operations;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Archives of a stopped cluster of three nodes, in the folder {@code cluster}, and its backup. */
final class StoredArchives {
  static final Path HOME = Commands.home().resolve("testing/system-tests/stored");
  static final LocalCluster.Options OPTIONS = new LocalCluster.Options(3, 0, "1g", 4, "", "");

  private static final Pattern PORT = Pattern.compile("(?<=basePort\" : |127\\.0\\.0\\.1:)\\d+");

  private StoredArchives() {}

  static List<Path> in(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  static void pack(Path dir, Path archive, String... others) throws IOException {
    Files.createDirectories(archive.toAbsolutePath().getParent());
    ProcessBuilder tar =
        new ProcessBuilder("tar", "-czSf", archive.toString(), "-C", dir.toString());
    // The ballast for a full disk is many megabytes of noise, and a node writes it again.
    tar.command().addAll(List.of("--exclude=reserve", "backup"));
    Stream.of("cluster.json", "node1", "node2", "node3")
        .forEach(name -> tar.command().add("cluster/" + name));
    tar.command().addAll(List.of(others));
    Commands.run(tar).checkedOutput();
  }

  /** Unpacks an archive, and starts its cluster on free ports. */
  static LocalCluster start(Path archive, Path dir) throws IOException {
    Commands.run("tar", "-xzf", archive.toString(), "-C", dir.toString()).checkedOutput();
    int port = FreePorts.range(30);
    Path description = dir.resolve("cluster/cluster.json");
    String stored = Files.readString(description);
    int shift = port - JsonMapper.shared().readTree(stored).get("basePort").asInt();
    Files.writeString(
        description,
        PORT.matcher(stored).replaceAll(found -> "" + (Integer.parseInt(found.group()) + shift)));
    return LocalCluster.start(
        dir.resolve("cluster"), new LocalCluster.Options(3, port, "1g", 4, "", ""));
  }
}
