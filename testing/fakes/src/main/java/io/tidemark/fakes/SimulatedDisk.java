package io.tidemark.fakes;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Disk;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * A disk in memory that fails on request. It also serves tests that need no {@link Simulation}, and
 * is safe from any thread. Paths look like {@code folder/file}.
 */
public final class SimulatedDisk {
  /** A copy of all files at one moment. */
  public static final class Image {
    private final Map<String, byte[]> files;

    private Image(Map<String, byte[]> files) {
      this.files = files;
    }

    /** Returns the bytes of each file, by its path. */
    public Map<String, byte[]> files() {
      return Map.copyOf(files);
    }
  }

  private final RandomGenerator random;

  /** By path, which is empty or ends in a slash. */
  private final SortedMap<String, StoredFolder> folders = new TreeMap<>();

  private long capacityBytes = 1L << 40;
  private boolean syncsFail;
  private int powerCycles;
  private int changesUntilInterruption;
  private Runnable interruption = () -> {};

  public SimulatedDisk(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns the top folder. It and its files work until the next power loss, wipe or restore. */
  public Disk root() {
    return usableWhile(() -> true);
  }

  /** Keeps, loses or tears, at random, each write and change of name that was not synced. */
  public synchronized void losePower() {
    powerCycles++;
    changesUntilInterruption = 0;
    folders.values().forEach(folder -> folder.losePower(random));
  }

  /** Loses power just before the nth change from now, which then throws. Zero cancels that. */
  public void losePowerAtChange(int nth) {
    interruptAtChange(nth, this::losePower);
  }

  public synchronized void wipe() {
    powerCycles++;
    folders.clear();
  }

  public synchronized Image copy() {
    Map<String, byte[]> contents = new TreeMap<>();
    files().forEach((path, file) -> contents.put(path, file.contents()));
    return new Image(contents);
  }

  /** Replaces all files with those of the image, which may come from another disk. */
  public synchronized void restore(Image image) {
    wipe();
    image.files.forEach((path, bytes) -> {
      int nameStart = path.lastIndexOf('/') + 1;
      folder(path.substring(0, nameStart)).put(path.substring(nameStart), new StoredFile(bytes));
    });
    folders.values().forEach(StoredFolder::sync);
  }

  public synchronized List<String> paths() {
    return List.copyOf(files().keySet());
  }

  public synchronized void flipByte(String path, int position) {
    requireNonNull(files().get(path), path).flipByte(position);
  }

  /** Damages one of the files whose paths are accepted, if any has a byte, and returns its path. */
  public synchronized Optional<String> flipRandomByte(Predicate<String> paths) {
    var candidates =
        files().entrySet().stream()
            .filter(file -> file.getValue().size() > 0 && paths.test(file.getKey()))
            .toList();
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    var victim = candidates.get(random.nextInt(candidates.size()));
    victim.getValue().flipByte(random.nextInt(victim.getValue().size()));
    return Optional.of(victim.getKey());
  }

  public synchronized long usedBytes() {
    long used = 0;
    for (StoredFolder folder : folders.values()) {
      for (StoredFile file : folder.files().values()) {
        used += file.size();
      }
    }
    return used;
  }

  /** Sets the size of the disk. An append that does not fit writes what does, and throws. */
  public synchronized void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Makes syncs throw. As on Linux, a later sync does not save what a failed one should have. */
  public synchronized void failSyncs(boolean fail) {
    syncsFail = fail;
  }

  synchronized Disk usableWhile(BooleanSupplier usable) {
    int cycle = powerCycles;
    return new FolderHandle(this, "", () -> cycle == powerCycles && usable.getAsBoolean());
  }

  synchronized void interruptAtChange(int nth, Runnable interruption) {
    changesUntilInterruption = nth;
    this.interruption = interruption;
  }

  void countChange() {
    if (changesUntilInterruption > 0 && --changesUntilInterruption == 0) {
      interruption.run();
    }
  }

  StoredFolder folder(String path) {
    return folders.computeIfAbsent(path, _ -> new StoredFolder());
  }

  long freeBytes() {
    return Math.max(0, capacityBytes - usedBytes());
  }

  boolean syncsFail() {
    return syncsFail;
  }

  private SortedMap<String, StoredFile> files() {
    SortedMap<String, StoredFile> files = new TreeMap<>();
    folders.forEach(
        (path, folder) -> folder.files().forEach((name, file) -> files.put(path + name, file)));
    return files;
  }
}
