package io.tidemark.connectors.files;

import com.google.common.collect.Lists;
import io.tidemark.connectors.parquet.ParquetInput;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The Parquet files under a URL. Its calls block, and throw {@link ObjectStoreFailure}s. */
record FileFolder(FilePlace place, ObjectStore store) {
  /** They bound what a listing takes in memory, and a source's list in the catalog. */
  static final int MOST_FILES = 200_000;

  /** The marks of tables whose folders also hold the files of earlier versions. */
  private static final Pattern TABLE_MARK =
      Pattern.compile("(^|/)(_delta_log/|\\.hoodie/|metadata/[^/]*\\.metadata\\.json$)");

  private static final Pattern HIDDEN = Pattern.compile("(^|/)[_.]");

  /**
   * What lies under the URL.
   *
   * @param files in the order of their names, but for those that writers mean to hide
   */
  record Listing(List<ObjectStore.Version> files, JobMarks marks) {
    /** Returns the place of the file of a name, or a negative number. */
    int indexOf(String name) {
      return Collections.binarySearch(Lists.transform(files, ObjectStore.Version::name), name);
    }
  }

  static boolean isHidden(String name, FilePlace place) {
    return HIDDEN.matcher(name.substring(place.name().length())).find();
  }

  /** Shows each file to one who may refuse it, or give an equal one that takes no new memory. */
  Listing list(UnaryOperator<ObjectStore.Version> admit) {
    JobMarks marks = new JobMarks(place);
    List<ObjectStore.Version> files = new ArrayList<>();
    store.walk(
        place.name(),
        object -> {
          String path = object.name().substring(place.name().length());
          if (TABLE_MARK.matcher(path).find()) {
            throw ObjectStoreFailure.unreadable(
                "%s belongs to a table of Delta Lake, Hudi or Iceberg, whose files also hold deleted rows; export the table as plain Parquet"
                    .formatted(place.urlOf(object.name())));
          } else if (FilePlace.isParquet(object.name()) && !isHidden(object.name(), place)) {
            files.add(admit.apply(object));
            checkCount(files.size());
          }
          // A URL that names one file asks for just that.
          if (!path.isEmpty()) {
            marks.add(object.name());
          }
        },
        // A running task's file is not listed until it is closed, but its folder is.
        marks::add);
    if (files.isEmpty() && place.toString().contains("*")) {
      throw ObjectStoreFailure.unreadable(
          "%s names no file, since a URL takes no pattern; give the folder that has the files"
              .formatted(place));
    }
    files.sort(Comparator.comparing(ObjectStore.Version::name));
    return new Listing(files, marks);
  }

  /** Returns the files, unless there is none or some job's are not all there. */
  List<ObjectStore.Version> listWhole() {
    // A job that commits during a listing leaves no mark in it, which may have passed its files.
    var _ = listOnce();
    return listOnce();
  }

  private List<ObjectStore.Version> listOnce() {
    Listing listing = list(object -> object);
    JobMarks.Gaps gaps = listing.marks.gaps(_ -> false);
    Stream.concat(
            Stream.of(gaps.ofExports()), listing.files.stream().map(file -> gaps.of(file.name())))
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(gap -> {
          throw gap;
        });
    if (listing.files.isEmpty()) {
      throw ObjectStoreFailure.unreadable(place.withoutFiles());
    }
    return listing.files;
  }

  /** Returns whether there is no object at all, of any name. */
  boolean isEmpty() {
    // It ends the walk, since there may be millions.
    RuntimeException found = new RuntimeException();
    try {
      store.walk(
          place.name(),
          _ -> {
            throw found;
          });
    } catch (RuntimeException e) {
      if (e.equals(found)) {
        return false;
      } else if (!(e instanceof ObjectStoreFailure none && (none.isGone() || none.isVacant()))) {
        throw e;
      }
    }
    return true;
  }

  /** Fails if a file is missing only as all is, which may be because the folder is not mounted. */
  void requireMounted(String missing) {
    try {
      var _ = store.read(missing, 0, 1);
    } catch (ObjectStoreFailure e) {
      if (e.isVacant()) {
        throw ObjectStoreFailure.vacant(
            e.getMessage() + "; if its files have expired, name them in the option expired_files");
      } else if (!e.isGone()) {
        throw e;
      }
    }
  }

  void checkCount(int files) {
    if (files > MOST_FILES) {
      throw ObjectStoreFailure.unreadable(
          "%s has over %d files; merge them, or read its folders one by one"
              .formatted(place, MOST_FILES));
    }
  }

  ParquetInput open(ObjectStore.Version object, LongConsumer memory) {
    return ParquetInput.open(store, object, place.urlOf(object.name()), memory);
  }
}
