package io.tidemark.connectors.files;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import io.tidemark.connectors.parquet.ValueRanges;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.types.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the new files that have just rows of others which are still there, as the output of a
 * compaction has until its first delete. Footers clear a file with a new id or time, and a {@link
 * RowSearch} judges the rest. See journal/compacted-files.md. One thread uses it at a time.
 */
final class Compactions {
  private static final int WITNESSES = 32;

  /** They bound what one look compares and reads. */
  private static final int MOST_COMPARED = 1000;

  private static final int MOST_UNCOUNTED_ROWS = 1 << 21;
  private static final int MOST_SUSPECTS = 16;
  private static final int MOST_WITNESSED = 256;
  private static final int MOST_ENDS = 12;
  private static final int MOST_SPARE_FIELDS = 16;

  private final RowPrints prints;
  private final Map<ObjectStore.Version, List<Column>> spareFields = newCache();

  /** The hashes of a few rows of each file, by the source's columns and these further ones. */
  private final Map<ObjectStore.Version, long[]> witnesses = newCache();

  private List<Column> witnessedFields = List.of();

  /** For each new file that has been judged, those that it repeats. */
  private final Map<ObjectStore.Version, List<ObjectStore.Version>> verdicts = new HashMap<>();

  Compactions(RowPrints prints) {
    this.prints = prints;
  }

  private static <V> Map<ObjectStore.Version, V> newCache() {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumSize(4 * MOST_WITNESSED)
        .<ObjectStore.Version, V>build()
        .asMap();
  }

  /**
   * Returns, for those of some new files that repeat others, which these are.
   *
   * @param isCounted whether views have the listed files' rows. New files are then read through
   *     anyway, while a first view must not wait long for that.
   */
  Map<ObjectStore.Version, List<ObjectStore.Version>> among(
      List<FoundFile> fresh, List<FoundFile> listed, boolean isCounted, BooleanSupplier isOver) {
    verdicts.keySet().retainAll(objectsOf(fresh));
    if (fresh.isEmpty()) {
      return Map.of();
    }
    List<FoundFile> all = Stream.concat(listed.stream(), fresh.stream()).toList();
    if (!verdicts.isEmpty()) {
      Set<ObjectStore.Version> present = objectsOf(all);
      verdicts.values().removeIf(origins -> !present.containsAll(origins));
    }
    var repeats = Maps.filterValues(verdicts, origins -> !origins.isEmpty());
    Set<FoundFile> unlisted = new HashSet<>(fresh);
    if (fresh.size() <= MOST_COMPARED
        && (isCounted || FoundFile.rowsIn(fresh) <= MOST_UNCOUNTED_ROWS)) {
      judge(fresh, all, unlisted, isOver);
      return Map.copyOf(repeats);
    }
    List<FoundFile> bySize =
        all.stream().sorted(Comparator.comparingLong(FoundFile::rows)).toList();
    judge(withEndsOfSmaller(unlisted, bySize), all, unlisted, isOver);
    judge(withAnEndOfAnother(unlisted, bySize), all, unlisted, isOver);
    if (!repeats.isEmpty()) {
      // A compaction is under way here, so the others are worth their cost too.
      judge(
          bySize.reversed().stream().filter(unlisted::contains).limit(MOST_COMPARED).toList(),
          all,
          unlisted,
          isOver);
    }
    return Map.copyOf(repeats);
  }

  private void judge(
      List<FoundFile> files, List<FoundFile> all, Set<FoundFile> unlisted, BooleanSupplier isOver) {
    List<FoundFile> suspects =
        files.stream()
            .filter(file -> !verdicts.containsKey(file.object()) && mayLieIn(file, all))
            .toList();
    if (suspects.isEmpty()) {
      return;
    }
    Set<String> folders = suspects.stream().map(Compactions::folderOf).collect(Collectors.toSet());
    List<FoundFile> others =
        all.reversed().stream()
            .filter(each -> suspects.stream().anyMatch(each::isRivalOf))
            .sorted(Comparator.comparing(each -> !folders.contains(folderOf(each))))
            .toList();
    List<FoundFile> nearest = others.stream().limit(MOST_WITNESSED).toList();
    RowPrints wide = printsOf(Stream.concat(suspects.stream(), nearest.stream()).toList());
    RowSearch search = new RowSearch(wide, file -> !unlisted.contains(file), isOver);
    search.run(
        suspects,
        others,
        Maps.toMap(
            nearest,
            file -> witnesses.computeIfAbsent(file.object(), _ -> wide.someOf(file, WITNESSES))));
    for (FoundFile file : suspects) {
      verdicts.put(
          file.object(),
          search.originsOf(file).stream()
              .map(FoundFile::object)
              .sorted(Comparator.comparing(ObjectStore.Version::name))
              .toList());
    }
  }

  /** Rows may differ only in a field that the source does not declare, such as their id. */
  private RowPrints printsOf(List<FoundFile> files) {
    List<Column> common = new ArrayList<>(spareFieldsOf(files.getFirst()));
    for (int i = 1; i < files.size() && !common.isEmpty(); i++) {
      common.retainAll(spareFieldsOf(files.get(i)));
    }
    List<Column> fields = common.stream().limit(MOST_SPARE_FIELDS).toList();
    if (!fields.equals(witnessedFields)) {
      witnesses.clear();
      witnessedFields = fields;
    }
    return prints.with(fields);
  }

  private List<Column> spareFieldsOf(FoundFile file) {
    return spareFields.computeIfAbsent(file.object(), _ -> prints.spareFieldsOf(file));
  }

  /** Returns the largest files whose ranges all end just where those of smaller files do. */
  private static List<FoundFile> withEndsOfSmaller(Set<FoundFile> fresh, List<FoundFile> bySize) {
    Set<FoundFile> suspects = new HashSet<>(fresh);
    suspects.removeIf(file -> idEndsOf(file).isEmpty());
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

  /**
   * Returns the smallest files whose first id or time begins or ends just where another file's
   * does. However a compaction deals its rows, one input and one output have the least.
   */
  private static List<FoundFile> withAnEndOfAnother(Set<FoundFile> fresh, List<FoundFile> bySize) {
    Set<FoundFile> sharing = new HashSet<>();
    for (int place = 0; place < 2; place++) {
      Map<ValueRanges.End, FoundFile> first = new HashMap<>();
      for (FoundFile file : bySize) {
        List<ValueRanges.End> ends = idEndsOf(file);
        FoundFile other = ends.isEmpty() ? null : first.putIfAbsent(ends.get(place), file);
        if (other != null) {
          sharing.addAll(List.of(file, other));
        }
      }
    }
    List<FoundFile> suspects = new ArrayList<>();
    bySize.stream()
        .filter(file -> sharing.contains(file) && fresh.contains(file))
        .limit(MOST_WITNESSED)
        .filter(file -> mayLieIn(file, bySize))
        .limit(MOST_SUSPECTS)
        .forEachOrdered(file -> {
          if (FoundFile.rowsIn(suspects) < MOST_UNCOUNTED_ROWS) {
            suspects.add(file);
          }
        });
    return suspects;
  }

  private static List<ValueRanges.End> idEndsOf(FoundFile file) {
    return file.ranges().endsSpanning(file.rows() / 2);
  }

  private static boolean mayLieIn(FoundFile file, List<FoundFile> all) {
    List<FoundFile> others = file.rivalsAmong(all);
    return file.hasRows()
        && FoundFile.rowsIn(others) >= file.rows()
        && file.ranges().ends().stream()
            .allMatch(end -> others.stream().anyMatch(other -> other.ranges().reaches(end)));
  }

  private static String folderOf(FoundFile file) {
    return file.name().substring(0, file.name().lastIndexOf('/') + 1);
  }

  private static Set<ObjectStore.Version> objectsOf(List<FoundFile> files) {
    return files.stream().map(FoundFile::object).collect(Collectors.toSet());
  }
}
