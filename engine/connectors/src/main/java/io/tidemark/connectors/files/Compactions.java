package io.tidemark.connectors.files;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.tidemark.connectors.parquet.ValueRanges;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds the new files that have just rows of others which are still there, as the output of a
 * compaction has until its first delete. Footers clear a file with a new id or time. Of the rest, a
 * sample of the rows is looked for. See journal/compacted-files.md. One thread uses it at a time.
 */
final class Compactions {
  private static final int SAMPLE_ROWS = 1 << 14;
  private static final int WITNESSES = 8;

  /** Files without a witness are read only if they have no more than so many times its rows. */
  private static final int BLIND_SHARE = 8;

  /** They bound what one look compares and reads. */
  private static final int MOST_COMPARED = 1000;

  private static final int MOST_UNCOUNTED_ROWS = 1 << 21;
  private static final int MOST_SUSPECTS = 16;
  private static final int MOST_WITNESSED = 256;
  private static final int MOST_ENDS = 12;

  private final RowPrints prints;

  /** The hashes of a few rows of each file that has been a candidate. */
  private final Map<ObjectStore.Version, long[]> witnesses = new HashMap<>();

  /** For each new file that has been judged, the name of one that it repeats. */
  private final Map<ObjectStore.Version, Optional<String>> verdicts = new HashMap<>();

  Compactions(RowPrints prints) {
    this.prints = prints;
  }

  /**
   * Returns, for those of some new files that repeat others, the name of one of these.
   *
   * @param isCounted whether views have the listed files' rows. New files are then read through
   *     anyway, while a first view must not wait long for that.
   */
  Map<ObjectStore.Version, String> among(
      List<FoundFile> fresh, List<FoundFile> listed, boolean isCounted, BooleanSupplier isOver) {
    verdicts.keySet().retainAll(fresh.stream().map(FoundFile::object).collect(Collectors.toSet()));
    if (!isCounted && !verdicts.isEmpty()) {
      Set<String> names = listed.stream().map(FoundFile::name).collect(Collectors.toSet());
      verdicts.values().removeIf(origin -> origin.isPresent() && !names.contains(origin.get()));
    }
    List<FoundFile> suspects =
        fresh.size() <= MOST_COMPARED && (isCounted || rowsIn(fresh) <= MOST_UNCOUNTED_ROWS)
            ? fresh
            : withEndsOfSmaller(fresh, listed);
    for (FoundFile file : suspects) {
      if (!verdicts.containsKey(file.object()) && !isOver.getAsBoolean()) {
        List<FoundFile> candidates =
            Stream.concat(listed.stream(), fresh.stream().filter(each -> each.rows() < file.rows()))
                .filter(file::mayShareRowWith)
                .toList();
        verdicts.put(
            file.object(),
            mayLieIn(file, candidates) ? originOf(file, candidates) : Optional.empty());
      }
    }
    Map<ObjectStore.Version, String> repeats = new HashMap<>();
    verdicts.forEach((file, origin) -> origin.ifPresent(name -> repeats.put(file, name)));
    return repeats;
  }

  /** Returns the largest files whose ranges all end just where those of smaller files do. */
  private static List<FoundFile> withEndsOfSmaller(List<FoundFile> fresh, List<FoundFile> listed) {
    List<FoundFile> bySize =
        Stream.concat(listed.stream(), fresh.stream())
            .sorted(Comparator.comparingLong(FoundFile::rows))
            .toList();
    Set<FoundFile> suspects = new HashSet<>(fresh);
    suspects.removeIf(file -> !file.ranges().spans(file.rows() / 2));
    // One end at a time, since there may be millions.
    for (int place = 0; !suspects.isEmpty() && place < MOST_ENDS; place++) {
      Map<ValueRanges.End, Long> smallest = new HashMap<>();
      for (FoundFile file : bySize) {
        List<ValueRanges.End> ends = file.ranges().ends();
        if (place < ends.size()
            && smallest.computeIfAbsent(ends.get(place), _ -> file.rows()) == file.rows()) {
          suspects.remove(file);
        }
      }
    }
    return bySize.reversed().stream().filter(suspects::contains).limit(MOST_SUSPECTS).toList();
  }

  private static boolean mayLieIn(FoundFile file, List<FoundFile> others) {
    return file.hasRows()
        && rowsIn(others) >= file.rows()
        && file.ranges().ends().stream()
            .allMatch(end -> others.stream().anyMatch(other -> other.ranges().reaches(end)));
  }

  /**
   * Equal rows are ordinary in a narrow table. So it takes a file for a repeat only if the others
   * have each row of its sample, and most of them just as often.
   */
  private Optional<String> originOf(FoundFile file, List<FoundFile> candidates) {
    boolean readsAll = rowsIn(candidates) <= BLIND_SHARE * file.rows();
    List<FoundFile> origins = new ArrayList<>(readsAll ? candidates : nearest(file, candidates));
    Set<Long> known = new HashSet<>();
    if (!readsAll) {
      origins.forEach(each -> LongStream.of(witnessesOf(each)).forEach(known::add));
    }
    long every = Math.ceilDiv(file.rows(), SAMPLE_ROWS);
    Set<Long> met = new HashSet<>();
    Multiset<Long> sample = HashMultiset.create();
    LongStream.of(
            orNone(() ->
                prints.allOf(
                    file,
                    hash -> {
                      if (known.contains(hash)) {
                        met.add(hash);
                      }
                      return hash % every == 0;
                    })))
        .forEach(sample::add);
    if (!readsAll) {
      origins.removeIf(each -> LongStream.of(witnessesOf(each)).noneMatch(met::contains));
    }
    Multiset<Long> found = HashMultiset.create();
    Optional<String> first = Optional.empty();
    for (FoundFile origin : origins) {
      long[] shared =
          orNone(() -> prints.allOf(origin, hash -> hash % every == 0 && sample.contains(hash)));
      LongStream.of(shared).forEach(found::add);
      first = first.or(() -> Optional.of(origin.name()).filter(_ -> shared.length > 0));
      if (2 * Multisets.difference(found, sample).elementSet().size()
          > sample.elementSet().size()) {
        return Optional.empty();
      }
    }
    return first.filter(_ -> Multisets.containsOccurrences(found, sample));
  }

  /** Returns those of its own folder, and then the newest. */
  private static List<FoundFile> nearest(FoundFile file, List<FoundFile> others) {
    String folder = file.name().substring(0, file.name().lastIndexOf('/') + 1);
    return others.reversed().stream()
        .sorted(Comparator.comparing(each -> !each.name().startsWith(folder)))
        .limit(MOST_WITNESSED)
        .toList();
  }

  private long[] witnessesOf(FoundFile file) {
    return witnesses.computeIfAbsent(
        file.object(), _ -> orNone(() -> prints.someOf(file, WITNESSES)));
  }

  /** The list's next revision deals with a file that has gone, and a reader with a damaged one. */
  private static long[] orNone(Supplier<long[]> reading) {
    try {
      return reading.get();
    } catch (ObjectStoreFailure e) {
      if (!e.isLoss()) {
        throw e;
      }
      return new long[0];
    }
  }

  private static long rowsIn(List<FoundFile> files) {
    return files.stream().mapToLong(FoundFile::rows).sum();
  }
}
