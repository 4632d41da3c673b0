package io.tidemark.connectors;

import io.tidemark.fakes.WholeObjects;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** An object store in memory, for real threads. */
public final class MemoryStore implements WholeObjects {
  public final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  public final AtomicInteger calls = new AtomicInteger();
  public volatile boolean isAway;

  /** Gets the number of each call, and may throw in its place. */
  public volatile IntConsumer atCall = _ -> {};

  /** Returns each kind of failure that a store has. */
  public static List<RuntimeException> failures() {
    return List.of(
        new ObjectStoreFailure("away", true),
        new ObjectStoreFailure("refused", false),
        ObjectStoreFailure.vacant("not mounted"),
        ObjectStoreFailure.gone("missing"),
        ObjectStoreFailure.unreadable("too large"),
        new IllegalStateException("a bug"));
  }

  /** Counts the calls anew, and fails one of them. */
  public void failAt(int call, RuntimeException failure) {
    calls.set(0);
    atCall =
        each -> {
          if (each == call) {
            throw failure;
          }
        };
  }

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

  /** Each object is a page of its own. */
  @Override
  public void walk(String name, Consumer<Version> visitor) {
    WholeObjects.super.walk(
        name,
        object -> {
          begin();
          visitor.accept(object);
        });
  }

  @Override
  public void delete(String name) {
    begin();
    objects.remove(name);
  }

  private void begin() {
    atCall.accept(calls.incrementAndGet());
    if (isAway) {
      throw new ObjectStoreFailure("the store does not answer", true);
    }
  }
}
