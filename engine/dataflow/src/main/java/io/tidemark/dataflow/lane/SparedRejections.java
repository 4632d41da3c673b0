package io.tidemark.dataflow.lane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tidemark.plan.Relation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The old chunks of a shard in which each source's rejected events stay. They give way only to
 * later ones of the same name, so that one source's flood does not wipe out another's few.
 */
final class SparedRejections {
  private static final int MOST_CHUNKS = 64;

  /** So few sources are taken to be this many, which keeps their shares small. */
  private static final int LEAST_SHARES = 8;

  private final SortedMap<String, Deque<Long>> byName = new TreeMap<>();

  SparedRejections(String stored) {
    stored
        .lines()
        .forEach(line -> {
          String[] words = line.split(" ", -1);
          String name = new String(HexFormat.of().parseHex(words[0]), UTF_8);
          Stream.of(words).skip(1).forEach(chunk -> add(name, Long.parseLong(chunk)));
        });
  }

  /** Notes that a chunk which has become old has events of this name. */
  void add(String name, long chunk) {
    Deque<Long> chunks = byName.computeIfAbsent(name, _ -> new ArrayDeque<>());
    if (chunks.isEmpty() || chunks.getLast() != chunk) {
      chunks.add(chunk);
    }
  }

  /** Forgets what is beyond each name's share of so many chunks, and returns it by chunk. */
  SortedMap<Long, Set<String>> takeSurplus(List<Relation.Source> sources, int keptChunks) {
    Set<String> names = new HashSet<>();
    for (Relation.Source source : sources) {
      names.add(source.name());
      names.addAll(source.formerNames());
    }
    // A lone source has nobody to be spared from.
    int share =
        sources.size() < 2
            ? 0
            : Math.clamp(keptChunks / Math.max(LEAST_SHARES, names.size()), 1, MOST_CHUNKS);
    SortedMap<Long, Set<String>> surplus = new TreeMap<>();
    byName.forEach((name, chunks) -> {
      while (chunks.size() > (names.contains(name) ? share : 0)) {
        surplus.computeIfAbsent(chunks.remove(), _ -> new TreeSet<>()).add(name);
      }
    });
    byName.values().removeIf(Deque::isEmpty);
    return surplus;
  }

  String format() {
    return byName.entrySet().stream().map(SparedRejections::format).collect(joining("\n"));
  }

  private static String format(Map.Entry<String, Deque<Long>> spared) {
    return HexFormat.of().formatHex(spared.getKey().getBytes(UTF_8))
        + spared.getValue().stream().map(chunk -> " " + chunk).collect(joining());
  }
}
