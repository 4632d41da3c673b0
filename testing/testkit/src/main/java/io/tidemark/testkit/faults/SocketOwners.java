package io.tidemark.testkit.faults;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds out from Linux's {@code /proc} which process is at the far end of a local connection. */
final class SocketOwners {
  private static final int INODE_COLUMN = 9;

  private SocketOwners() {}

  /** Returns the index of the process that made this accepted connection. */
  static OptionalInt callerOf(Socket accepted, List<Long> pids) throws IOException {
    String from = ":%04X".formatted(accepted.getPort());
    String to = ":%04X".formatted(accepted.getLocalPort());
    for (Path table : List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"))) {
      if (!Files.exists(table)) {
        continue;
      }
      try (Stream<String> lines = Files.lines(table)) {
        Optional<String> link =
            lines
                .filter(line -> line.contains(from))
                .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
                .filter(columns -> columns.get(1).endsWith(from) && columns.get(2).endsWith(to))
                .map(columns -> "socket:[" + columns.get(INODE_COLUMN) + "]")
                .findFirst();
        if (link.isPresent()) {
          return IntStream.range(0, pids.size())
              .filter(i -> holds(pids.get(i), link.get()))
              .findFirst();
        }
      }
    }
    return OptionalInt.empty();
  }

  private static boolean holds(long pid, String link) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      return descriptors.anyMatch(descriptor -> pointsTo(descriptor, link));
    } catch (IOException | UncheckedIOException ended) {
      return false;
    }
  }

  private static boolean pointsTo(Path descriptor, String link) {
    try {
      return Files.readSymbolicLink(descriptor).toString().equals(link);
    } catch (IOException closed) {
      return false;
    }
  }
}
