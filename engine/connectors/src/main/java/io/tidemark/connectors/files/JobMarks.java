package io.tidemark.connectors.files;

import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the names in one listing say about the jobs that wrote the files. A part of a job's files
 * would pass for all its rows. A missing {@code _SUCCESS} proves nothing, since many writers make
 * none. So the parts of our exports have names of their own, and the name of a last file counts
 * them.
 */
final class JobMarks {
  private static final Pattern PART = Pattern.compile("part-(\\d{5,9})\\.tidemark\\.parquet");
  private static final Pattern COUNT = Pattern.compile("_tidemark_parts_(\\d{1,9})");

  /**
   * Where the jobs of Hadoop, Spark and Hive keep the files that they have yet to move into place.
   * Amazon EMR marks a folder by an object with a suffix.
   */
  private static final Pattern STAGING =
      Pattern.compile(
          "(?<=^|/)(_temporary|__magic[^/]*|\\.(spark|hive)-staging[^/]*)(/|_\\$folder\\$$)");

  private final FilePlace place;

  // By folders, whose names are empty or end with a slash.
  private final SortedMap<String, Export> exports = new TreeMap<>();
  private final Map<String, String> stagings = new HashMap<>();

  private record Export(SortedSet<Integer> parts, SortedSet<Integer> counts) {}

  JobMarks(FilePlace place) {
    this.place = place;
  }

  static String nameOfPart(int number) {
    return "part-%05d.tidemark.parquet".formatted(number);
  }

  static String nameOfCount(int parts) {
    return "_tidemark_parts_" + parts;
  }

  /** Takes note of an object or a folder under the URL. */
  void add(String name) {
    String folder = folderOf(name);
    Matcher staging = STAGING.matcher(name);
    Matcher part = PART.matcher(name.substring(folder.length()));
    Matcher count = COUNT.matcher(name.substring(folder.length()));
    if (staging.find()) {
      stagings.put(name.substring(0, staging.start()), name.substring(0, staging.end()));
    } else if ((part.matches() || count.matches()) && !FileFolder.isHidden(folder, place)) {
      Export export =
          exports.computeIfAbsent(folder, _ -> new Export(new TreeSet<>(), new TreeSet<>()));
      if (part.matches()) {
        export.parts.add(Integer.valueOf(part.group(1)));
      } else {
        export.counts.add(Integer.valueOf(count.group(1)));
      }
    }
  }

  /**
   * Returns the jobs that are not whole.
   *
   * @param isSettled tells the files that are not wanted, or that the reader knows already
   */
  Gaps gaps(Predicate<String> isSettled) {
    SortedMap<String, ObjectStoreFailure> broken = new TreeMap<>();
    exports.forEach((folder, export) -> {
      String gap = gapIn(export, number -> isSettled.test(folder + nameOfPart(number)));
      if (gap != null) {
        broken.put(
            folder,
            ObjectStoreFailure.unreadable(
                "the export at %s is not whole: %s".formatted(place.urlOf(folder), gap)));
      }
    });
    return new Gaps(broken);
  }

  private static @Nullable String gapIn(Export export, Predicate<Integer> isSettled) {
    if (export.counts.isEmpty()) {
      return export.parts.stream().allMatch(isSettled)
          ? null
          : "it has no file _tidemark_parts_N, so its COPY TO has not ended or has died; wait for it, or delete the folder and export again";
    }
    int count = export.counts.first();
    if (export.counts.size() > 1 || !export.parts.tailSet(count).isEmpty()) {
      return "it is mixed with the files of another export";
    }
    return IntStream.range(0, count)
        .filter(number -> !export.parts.contains(number) && !isSettled.test(number))
        .mapToObj(number -> "%s is missing from its %d parts".formatted(nameOfPart(number), count))
        .findFirst()
        .orElse(null);
  }

  private static String folderOf(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1);
  }

  /** Why some files must not be read yet. */
  final class Gaps {
    private final SortedMap<String, ObjectStoreFailure> broken;

    private Gaps(SortedMap<String, ObjectStoreFailure> broken) {
      this.broken = broken;
    }

    /** Returns what the first export lacks, which may be all its parts. */
    @Nullable ObjectStoreFailure ofExports() {
      return broken.isEmpty() ? null : broken.firstEntry().getValue();
    }

    /** Returns what the job lacks that may have written a file. */
    @Nullable ObjectStoreFailure of(String name) {
      String own = folderOf(name);
      if (PART.matcher(name.substring(own.length())).matches()) {
        return broken.get(own);
      }
      for (int end = name.length(); end > 0; ) {
        end = name.lastIndexOf('/', end - 2) + 1;
        String staging = stagings.get(name.substring(0, end));
        if (staging != null) {
          return ObjectStoreFailure.unreadable(
              "%s may be only a part of a job's files, since %s shows one that has not ended or has died; wait for it, or delete what it has left"
                  .formatted(place.urlOf(name), place.urlOf(staging)));
        }
      }
      return null;
    }
  }
}
