package io.tidemark.server.objects;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.runtime.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the store that a backup's options name. Safe from any thread. */
public final class ObjectStores {
  /** A store holds nothing that needs closing, so one that is dropped may stay in use. */
  private static final LoadingCache<Map<String, String>, ObjectStore> OPENED =
      Caffeine.newBuilder().maximumSize(32).build(ObjectStores::open);

  private ObjectStores() {}

  public static ObjectStore of(Map<String, String> options) {
    return OPENED.get(options);
  }

  /** Returns the options for a URL, as the usual variables of AWS give them. */
  public static Map<String, String> optionsFor(String url, Map<String, String> environment) {
    Map<String, String> options = new TreeMap<>(Map.of(BackupDefinition.URL, url));
    if (url.startsWith("s3:")) {
      Map.of(
              BackupDefinition.ENDPOINT, List.of("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
              BackupDefinition.REGION, List.of("AWS_REGION", "AWS_DEFAULT_REGION"),
              BackupDefinition.ACCESS_KEY_ID, List.of("AWS_ACCESS_KEY_ID"),
              BackupDefinition.SECRET_ACCESS_KEY, List.of("AWS_SECRET_ACCESS_KEY"),
              BackupDefinition.SESSION_TOKEN, List.of("AWS_SESSION_TOKEN"))
          .forEach((option, variables) ->
              variables.stream()
                  .map(variable -> environment.getOrDefault(variable, ""))
                  .filter(value -> !value.isEmpty())
                  .findFirst()
                  .ifPresent(value -> options.put(option, value)));
    }
    return options;
  }

  private static ObjectStore open(Map<String, String> options) {
    BackupDefinition place = BackupDefinition.of("", options);
    String path = place.url().substring(place.url().indexOf("://") + "://".length());
    return place.url().startsWith("s3:")
        ? new S3ObjectStore(path, place)
        : new FolderObjectStore(Path.of(path));
  }
}
