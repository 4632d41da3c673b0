package io.tidemark.connectors;

import io.tidemark.fakes.WholeObjects;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An object store in memory, for real threads. */
public final class MemoryStore implements WholeObjects {
  public final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  public final AtomicInteger calls = new AtomicInteger();
  public volatile boolean isAway;
  public volatile @Nullable RuntimeException bug;

  @Override
  public NavigableMap<String, byte[]> objects() {
    return objects;
  }

  @Override
  public boolean create(String name, byte[] contents) {
    begin();
    return objects.putIfAbsent(name, contents) == null;
  }

  @Override
  public byte[] read(String name) {
    begin();
    byte[] contents = objects.get(name);
    if (contents == null) {
      throw ObjectStoreFailure.gone(name + " is missing");
    }
    return contents.clone();
  }

  @Override
  public List<Listed> listWithTimes(String folder, String after, int limit) {
    begin();
    return objects.tailMap(folder + "/" + after, false).keySet().stream()
        .takeWhile(name -> name.startsWith(folder + "/"))
        .map(name -> new Listed(name.substring(folder.length() + 1), 0))
        .filter(each -> !each.name().contains("/"))
        .limit(limit)
        .toList();
  }

  @Override
  public void delete(String name) {
    begin();
    objects.remove(name);
  }

  private void begin() {
    calls.incrementAndGet();
    if (bug != null) {
      throw bug;
    } else if (isAway) {
      throw new ObjectStoreFailure("the store does not answer", true);
    }
  }
}
