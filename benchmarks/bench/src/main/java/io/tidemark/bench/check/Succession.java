package io.tidemark.bench.check;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Tells which epoch follows which. Numbers rise by one, except at a recovery, and only the nodes'
 * logs say how far that skipped.
 *
 * @param priorByFirst for each recovery's first epoch, the epoch before it
 */
public record Succession(NavigableMap<Long, Long> priorByFirst) {
  /** For a cluster whose logs are not at hand. */
  public static final Succession WITHOUT_LOGS = new Succession(Collections.emptyNavigableMap());

  /** A recovery skips about ten numbers for each millisecond since the one before it. */
  private static final long LEAST_SKIP = 100;

  private static final Pattern FIRST_EPOCH =
      Pattern.compile("commits its first epoch, (\\d+), after epoch (\\d+)");

  public static Succession read(List<Path> logs) throws IOException {
    NavigableMap<Long, Long> priorByFirst = new TreeMap<>();
    for (Path log : logs) {
      // A kill can cut a character short.
      FIRST_EPOCH
          .matcher(Files.readString(log, StandardCharsets.ISO_8859_1))
          .results()
          .forEach(line ->
              priorByFirst.put(Long.parseLong(line.group(1)), Long.parseLong(line.group(2))));
    }
    return new Succession(priorByFirst);
  }

  /** Returns whether it is known that no epoch lies between these. */
  boolean areAdjacent(long earlier, long later) {
    return priorByFirst.getOrDefault(later, later - 1) == earlier;
  }

  /** Returns whether a recovery that no log names may lie between these. */
  boolean mayHideRecovery(long earlier, long later) {
    return later - earlier >= LEAST_SKIP
        && priorByFirst.subMap(earlier, false, later, true).isEmpty();
  }
}
