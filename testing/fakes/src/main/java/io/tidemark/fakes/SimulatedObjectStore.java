package io.tidemark.fakes;

import io.tidemark.runtime.ObjectStoreFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** An object store in memory, whose calls can fail before or after they have taken effect. */
public final class SimulatedObjectStore implements WholeObjects {
  private static final int LATEST_EFFECT_MILLIS = 10_000;

  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Set<String> refused = new HashSet<>();
  private final Map<String, Long> overwrites = new HashMap<>();
  private final Simulation simulation;
  private double failingShare;
  private Consumer<String> meddler = _ -> {};

  SimulatedObjectStore(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Has this share of all calls fail. With 1 the store is away, and none takes effect. */
  public void setFailingShare(double share) {
    failingShare = share;
  }

  /** Has all reads of an object refused. */
  public void refuse(String name) {
    refused.add(name);
  }

  /** Replaces an object as another client would, so that it is listed as written later. */
  public void overwrite(String name, byte[] contents) {
    objects.put(name, contents);
    overwrites.merge(name, 1L, Long::sum);
  }

  /** Lets a test act as another client does, just before each call on an object or a folder. */
  public void beforeEachCall(Consumer<String> action) {
    meddler = action;
  }

  @Override
  public NavigableMap<String, byte[]> objects() {
    return objects;
  }

  @Override
  public boolean create(String name, byte[] contents) {
    begin(name, () -> objects.putIfAbsent(name, contents));
    return objects.putIfAbsent(name, contents) == null;
  }

  @Override
  public byte[] read(String name) {
    begin(name, () -> {});
    if (refused.contains(name)) {
      throw new ObjectStoreFailure(name + " may not be read", false);
    }
    byte[] contents = objects.get(name);
    if (contents == null) {
      throw ObjectStoreFailure.gone(name + " is missing");
    }
    return contents.clone();
  }

  @Override
  public List<Listed> listWithTimes(String folder, String after, int limit) {
    begin(folder, () -> {});
    return objects.tailMap(folder + "/" + after, false).keySet().stream()
        .takeWhile(name -> name.startsWith(folder + "/"))
        .limit(limit)
        .map(name ->
            new Listed(name.substring(folder.length() + 1), overwrites.getOrDefault(name, 0L)))
        .toList();
  }

  @Override
  public void delete(String name) {
    begin(name, () -> objects.remove(name));
    objects.remove(name);
  }

  private void begin(String name, Runnable effect) {
    meddler.accept(name);
    if (failingShare > 0 && simulation.random().nextDouble() < failingShare) {
      if (failingShare < 1 && simulation.random().nextBoolean()) {
        simulation.schedule(
            Duration.ofMillis(simulation.random().nextInt(LATEST_EFFECT_MILLIS)), effect);
      }
      throw new ObjectStoreFailure("the store does not answer", true);
    }
  }
}
