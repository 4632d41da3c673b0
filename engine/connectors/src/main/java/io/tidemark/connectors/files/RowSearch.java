package io.tidemark.connectors.files;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;

/** Looks for samples of some files' rows in other files, each of which it reads at most once. */
final class RowSearch {
  private static final int ALL_SAMPLED_ROWS = 1 << 17;
  private static final int MOST_SAMPLED_ROWS = 1 << 14;

  /** So many times the suspects' rows may be read in vain, or else a fixed number. */
  private static final int BLIND_SHARE = 8;

  private static final int BLIND_ROWS = 1 << 21;
  private static final int BLIND_FILES = 16;
  private static final int MOST_VAIN_FILES = 256;

  private final RowPrints prints;
  private final Predicate<FoundFile> isListed;
  private final BooleanSupplier isOver;
  private final Map<FoundFile, Multiset<Long>> samples = new LinkedHashMap<>();
  private final Set<Long> wanted = new HashSet<>();

  /** The sampled rows that each file has, of those that have been read. */
  private final Map<FoundFile, long[]> shared = new LinkedHashMap<>();

  private final Multiset<Long> inListed = HashMultiset.create();
  private final Multiset<Long> inAll = HashMultiset.create();

  RowSearch(RowPrints prints, Predicate<FoundFile> isListed, BooleanSupplier isOver) {
    this.prints = prints;
    this.isListed = isListed;
    this.isOver = isOver;
  }

  /**
   * Reads the suspects, and the others that they overlap. If those are many, it takes a suspect
   * with a witness of any of them for that.
   *
   * @param others the likeliest first
   * @param witnesses a few rows of some of those
   */
  void run(List<FoundFile> suspects, List<FoundFile> others, Map<FoundFile, long[]> witnesses) {
    Set<Long> known = new HashSet<>();
    witnesses.values().forEach(rows -> LongStream.of(rows).forEach(known::add));
    int size = Math.min(MOST_SAMPLED_ROWS, ALL_SAMPLED_ROWS / suspects.size());
    long blindRows = BLIND_SHARE * FoundFile.rowsIn(suspects);
    Set<FoundFile> met = new HashSet<>();
    Set<FoundFile> worthReading = new HashSet<>();
    for (FoundFile file : suspects) {
      if (isOver.getAsBoolean()) {
        return;
      }
      long every = Math.ceilDiv(file.rows(), size);
      Multiset<Long> sample = prints.allOf(file, hash -> hash % every == 0 || known.contains(hash));
      List<FoundFile> rivals = file.rivalsAmong(others);
      List<FoundFile> witnessed =
          rivals.stream()
              .filter(each ->
                  witnesses.containsKey(each)
                      && LongStream.of(witnesses.get(each)).anyMatch(sample::contains))
              .toList();
      long rows = FoundFile.rowsIn(rivals);
      if (!witnessed.isEmpty()
          || rows <= blindRows
          || (rows <= BLIND_ROWS && rivals.size() <= BLIND_FILES)) {
        samples.put(file, sample);
        wanted.addAll(sample.elementSet());
        met.addAll(witnessed);
        worthReading.addAll(rivals);
      }
    }
    read(
        others.stream()
            .filter(worthReading::contains)
            .sorted(Comparator.comparing(each -> !met.contains(each)))
            .toList(),
        Math.max(blindRows, BLIND_ROWS));
  }

  private void read(List<FoundFile> files, long mostVainRows) {
    long vainRows = 0;
    int vainFiles = 0;
    for (FoundFile file : files) {
      if (vainRows > mostVainRows
          || vainFiles > MOST_VAIN_FILES
          || isOver.getAsBoolean()
          || (Integer.bitCount(shared.size()) == 1
              && samples.values().stream().allMatch(each -> recurs(each, inListed::count)))) {
        return;
      }
      Multiset<Long> found = prints.allOf(file, wanted::contains);
      // Besides the suspect, one file is enough for a row.
      if (found.elementSet().stream()
          .allMatch(row -> inListed.contains(row) || inAll.count(row) > 1)) {
        vainRows += file.rows();
        vainFiles++;
      }
      shared.put(file, found.elementSet().stream().mapToLong(Long::longValue).toArray());
      inAll.addAll(found);
      if (isListed.test(file)) {
        inListed.addAll(found);
      }
    }
  }

  /** Returns the files that a suspect has all its rows from, or none. */
  List<FoundFile> originsOf(FoundFile file) {
    if (!samples.containsKey(file)) {
      return List.of();
    }
    Multiset<Long> sample = requireNonNull(samples.get(file));
    List<FoundFile> listed = originsOf(sample, inListed::count, isListed);
    int own = shared.containsKey(file) ? 1 : 0;
    return listed.isEmpty()
        ? originsOf(
            sample, row -> inAll.count(row) - own * sample.count(row), each -> !each.equals(file))
        : listed;
  }

  /** A file is no origin for a row that the others have often enough without it. */
  private List<FoundFile> originsOf(
      Multiset<Long> sample, ToIntFunction<Long> elsewhere, Predicate<FoundFile> counts) {
    List<FoundFile> origins = new ArrayList<>();
    if (!recurs(sample, elsewhere)
        && sample.elementSet().stream()
            .allMatch(row -> elsewhere.applyAsInt(row) >= sample.count(row))) {
      shared.forEach((other, rows) -> {
        if (counts.test(other)
            && LongStream.of(rows)
                .anyMatch(row ->
                    sample.contains(row) && elsewhere.applyAsInt(row) == sample.count(row))) {
          origins.add(other);
        }
      });
    }
    return origins;
  }

  /** Equal rows are ordinary in a narrow table, where others have most of them more often. */
  private static boolean recurs(Multiset<Long> sample, ToIntFunction<Long> elsewhere) {
    Set<Long> rows = sample.elementSet();
    return 2 * rows.stream().filter(row -> elsewhere.applyAsInt(row) > sample.count(row)).count()
        > rows.size();
  }
}
