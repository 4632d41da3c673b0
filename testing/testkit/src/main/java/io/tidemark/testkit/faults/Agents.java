package io.tidemark.testkit.faults;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** The {@link NodeAgent}s of one cluster, from outside its nodes. */
public final class Agents {
  private final Path folder;
  private final Map<String, NodeDials> dials = new ConcurrentHashMap<>();

  /** Creates the folder, with the agent's jar in it. */
  public Agents(Path folder) {
    this.folder = folder.toAbsolutePath();
    try {
      Files.createDirectories(folder);
      writeJar();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the option for the nodes' JVMs.
   *
   * @param relayOffset how far above its own port each node is to be reached, or 0
   */
  public String javaOption(int relayOffset) {
    return "-javaagent:%s=%d:%s".formatted(jar(), relayOffset, folder);
  }

  /** Returns a node's process as soon as it has started, or 0. */
  public long pid(String node) {
    return dials(node).pid();
  }

  NodeDials dials(String node) {
    return dials.computeIfAbsent(node, _ -> new NodeDials(folder, node));
  }

  private Path jar() {
    return folder.resolve("agent.jar");
  }

  private void writeJar() throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", NodeAgent.class.getName());
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jar()), manifest)) {
      for (Class<?> type : List.of(NodeAgent.class, NodeDials.class)) {
        String file = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(file));
        try (InputStream bytes = requireNonNull(type.getResourceAsStream("/" + file))) {
          bytes.transferTo(jar);
        }
      }
    }
  }
}
