package io.tidemark.dataflow.rejections;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tidemark.plan.catalog.Relation;
import java.util.ArrayDeque;
import java.util.Comparator;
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
 * later ones of the same source and name, so that one source's flood does not wipe out another's
 * few.
 */
final class SparedRejections {
  private static final int MOST_CHUNKS = 64;

  /** So few sources are taken to be this many, which keeps their shares small. */
  private static final int LEAST_SHARES = 8;

  /** A name, and the id of the source that had it, or 0 if that is not known. */
  private record Owner(String name, int source) {}

  private final SortedMap<Owner, Deque<Long>> byOwner =
      new TreeMap<>(Comparator.comparing(Owner::name).thenComparingInt(Owner::source));

  SparedRejections(String stored) {
    stored
        .lines()
        .forEach(line -> {
          String[] words = line.split(" ", -1);
          String[] owner = words[0].split(":", -1);
          String name = new String(HexFormat.of().parseHex(owner[0]), UTF_8);
          int source = owner.length > 1 ? Integer.parseInt(owner[1]) : 0;
          Stream.of(words).skip(1).forEach(chunk -> add(name, source, Long.parseLong(chunk)));
        });
  }

  /** Notes that a chunk which has become old has a source's events of this name. */
  void add(String name, int source, long chunk) {
    Deque<Long> chunks = byOwner.computeIfAbsent(new Owner(name, source), _ -> new ArrayDeque<>());
    if (chunks.isEmpty() || chunks.getLast() != chunk) {
      chunks.add(chunk);
    }
  }

  /** Forgets what is beyond each name's share of so many chunks, and returns it by chunk. */
  SortedMap<Long, Set<String>> takeSurplus(List<Relation.Source> sources, int keptChunks) {
    Set<String> names = new HashSet<>();
    sources.forEach(source -> source.namesOnEvents().forEach(names::add));
    // A lone source has nobody to be spared from.
    int share =
        sources.size() < 2
            ? 0
            : Math.clamp(keptChunks / Math.max(LEAST_SHARES, names.size()), 1, MOST_CHUNKS);
    SortedMap<Long, Set<String>> surplus = new TreeMap<>();
    byOwner.forEach((owner, chunks) -> {
      while (chunks.size() > (names.contains(owner.name) ? share : 0)) {
        surplus.computeIfAbsent(chunks.remove(), _ -> new TreeSet<>()).add(owner.name);
      }
    });
    byOwner.values().removeIf(Deque::isEmpty);
    return surplus;
  }

  String format() {
    return byOwner.entrySet().stream().map(SparedRejections::format).collect(joining("\n"));
  }

  private static String format(Map.Entry<Owner, Deque<Long>> spared) {
    return HexFormat.of().formatHex(spared.getKey().name.getBytes(UTF_8))
        + ":"
        + spared.getKey().source
        + spared.getValue().stream().map(chunk -> " " + chunk).collect(joining());
  }
}
