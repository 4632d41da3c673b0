package io.tidemark.checker.faults;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A node's data folder, and an earlier copy of it. Only to be changed while the node stands still.
 */
record Disk(Path data, Path copy) {
  void wipe() throws IOException {
    delete(data);
  }

  void saveCopy() throws IOException {
    replace(copy, data);
  }

  void restoreCopy() throws IOException {
    replace(data, copy);
  }

  /** Overwrites part of one file, cuts it short or removes it, and says which. */
  String damage(RandomGenerator random) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(data)) {
      files =
          all.filter(Files::isRegularFile)
              .filter(file -> file.toFile().length() > 0)
              .sorted()
              .toList();
    }
    Path file = files.get(random.nextInt(files.size()));
    long size = Files.size(file);
    long position = random.nextLong(size);
    String where = data.relativize(file) + " (" + size + " bytes)";
    int way = random.nextInt(4);
    if (way == 0) {
      Files.delete(file);
      return "removed " + where;
    }
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      if (way == 1) {
        open.setLength(position);
        return "cut " + where + " at " + position;
      }
      byte[] noise = new byte[(int) Math.min(size - position, 1 + random.nextInt(64))];
      random.nextBytes(noise);
      open.seek(position);
      open.write(noise);
      return "overwrote " + noise.length + " bytes of " + where + " at " + position;
    }
  }

  static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static void replace(Path target, Path source) throws IOException {
    delete(target);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }
}
