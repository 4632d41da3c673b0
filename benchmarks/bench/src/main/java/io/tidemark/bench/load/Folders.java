package io.tidemark.bench.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Makes and clears the folders of a run. */
public final class Folders {
  private Folders() {}

  /** Makes a new folder, so that clearing it can never remove what was there before. */
  public static Path create(Path parent, String prefix) throws IOException {
    return Files.createTempDirectory(Files.createDirectories(parent), prefix).toAbsolutePath();
  }

  public static void delete(Path folder, Predicate<Path> unwanted) {
    if (!Files.exists(folder)) {
      return;
    }
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(unwanted).toList().reversed()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
