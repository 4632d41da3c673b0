package io.tidemark.plan.catalog;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where the files of a source or a COPY lie. The options are a backup's.
 *
 * @param store the options for {@code Platform.objectStore}
 * @param name the URL's last part if that ends as a file's name does, and otherwise empty. It is
 *     then no part of the store's own URL, since it may stand for a file or for a folder.
 */
public record FilePlace(Map<String, String> store, String name) {
  public static final List<String> OPTIONS =
      List.of(
          BackupDefinition.URL,
          BackupDefinition.ENDPOINT,
          BackupDefinition.REGION,
          BackupDefinition.ACCESS_KEY_ID,
          BackupDefinition.SECRET_ACCESS_KEY,
          BackupDefinition.SESSION_TOKEN);

  /** Returns whether a relation is a source that reads files. */
  public static boolean isReadBy(Relation relation) {
    return relation instanceof Relation.Source source
        && "files".equals(source.options().get("connector"));
  }

  public static boolean isParquet(String name) {
    return name.toLowerCase(Locale.ROOT).endsWith(".parquet");
  }

  /** Takes its own from among some options, and throws a {@link SqlException} if they are wrong. */
  public static FilePlace of(String noun, Map<String, String> options) {
    Map<String, String> store = new TreeMap<>(options);
    store.keySet().retainAll(OPTIONS);
    BackupDefinition place = BackupDefinition.of("", store);
    place.check(noun, "");
    String url = place.url();
    int slash = url.lastIndexOf('/');
    boolean isNamed = isParquet(url) && slash > "s3://".length();
    // The root of the disk keeps its slash.
    store.put(BackupDefinition.URL, isNamed ? url.substring(0, slash + 1) : url);
    return new FilePlace(store, isNamed ? url.substring(slash + 1) : "");
  }

  public boolean isFolder() {
    return urlOf(name).startsWith("file:");
  }

  /** Returns the URL of one of the store's objects. */
  public String urlOf(String object) {
    String url = requireNonNull(store.get(BackupDefinition.URL));
    return url + (url.endsWith("/") ? "" : "/") + object;
  }

  /** Returns the words for a URL under which nothing is to be read. */
  public String withoutFiles() {
    return "there is no .parquet file at " + this;
  }

  /** Leaves out the options, some of which are secrets. */
  @Override
  public String toString() {
    return urlOf(name);
  }
}
