package io.tidemark.fakes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A folder's files, and which of their names would survive a power cut. */
final class StoredFolder {
  private final SortedMap<String, StoredFile> files = new TreeMap<>();
  private final SortedMap<String, StoredFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, StoredFile>>> unsyncedChanges = new ArrayList<>();

  SortedMap<String, StoredFile> files() {
    return Collections.unmodifiableSortedMap(files);
  }

  void put(String name, StoredFile file) {
    change(names -> names.put(name, file));
  }

  void rename(String from, String to, StoredFile file) {
    change(names -> {
      names.remove(from);
      names.put(to, file);
    });
  }

  void delete(String name) {
    change(names -> names.remove(name));
  }

  void sync() {
    unsyncedChanges.forEach(change -> change.accept(durableFiles));
    unsyncedChanges.clear();
  }

  void losePower(RandomGenerator random) {
    unsyncedChanges.removeIf(change -> random.nextBoolean());
    sync();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(file -> file.losePower(random));
  }

  private void change(Consumer<Map<String, StoredFile>> change) {
    change.accept(files);
    unsyncedChanges.add(change);
  }
}
