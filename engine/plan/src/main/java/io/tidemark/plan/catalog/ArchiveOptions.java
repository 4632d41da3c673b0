package io.tidemark.plan.catalog;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A source's archive, as its options give it. They are a backup's, with a prefix.
 *
 * @param options all of the source's
 */
public record ArchiveOptions(Map<String, String> options) {
  private static final String URL = "archive";
  private static final String PREFIX = "archive_";

  /**
   * Absent, the source may begin an archive but take none over. A restore makes it {@link #PAUSED},
   * and each {@code RESUME ARCHIVE} a new number, which is good for one takeover.
   */
  public static final String CLAIM = "archive_claim";

  private static final String PAUSED = "paused";

  private static final String COMPRESSION = "archive_compression";

  /** Returns null if the source has no archive. */
  public static @Nullable ArchiveOptions of(Relation.Source source) {
    return source.options().containsKey(URL) ? new ArchiveOptions(source.options()) : null;
  }

  public static boolean isOption(String name) {
    return name.equals(URL) || name.startsWith(PREFIX);
  }

  /** Refuses the options that have the prefix, and that no user may write. */
  public static void checkGiven(Map<String, String> given) {
    if (given.containsKey(CLAIM)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "option \"%s\" is set by RESUME ARCHIVE".formatted(CLAIM));
    } else if (given.containsKey(PREFIX + BackupDefinition.URL)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "unknown option \"archive_url\"; the URL goes in \"archive\"");
    }
  }

  /** Throws a {@link SqlException} if a source's options for an archive are wrong. */
  public static void check(Relation.Source source) {
    if (source.options().keySet().stream().noneMatch(ArchiveOptions::isOption)) {
      return;
    } else if (Upserts.feed(source)) {
      throw SqlException.unsupported(
          "an archive of a source with an envelope, which stores its rows already,");
    } else if (!"kafka".equals(source.options().get("connector"))) {
      throw SqlException.unsupported("an archive of a source that does not read Kafka");
    }
    if (!source.options().getOrDefault(COMPRESSION, "lz4").matches("lz4|zstd")) {
      throw OptionValues.invalid(source.options(), COMPRESSION, "lz4 or zstd");
    }
    Map<String, String> store =
        new TreeMap<>(new ArchiveOptions(source.options()).place().options());
    // Other options can be changed before the secrets that a backup has left out.
    store.replaceAll((_, value) -> SecretOptions.isLeftOut(value) ? "secret" : value);
    BackupDefinition.of("", store).check(URL, PREFIX);
  }

  /**
   * Returns a source's options after a SET. Another URL is not taken over unasked, and leaves
   * behind the options that only the old one had a use for.
   */
  public static Map<String, String> afterChange(
      Map<String, String> before, Map<String, String> given, Map<String, String> after) {
    String url = new ArchiveOptions(after).url();
    Map<String, String> kept = new LinkedHashMap<>(after);
    if (!url.equals(new ArchiveOptions(before).url())) {
      kept.remove(CLAIM);
      kept.keySet()
          .removeIf(name ->
              name.startsWith(PREFIX)
                  && !given.containsKey(name)
                  && !url.startsWith("s3:")
                  && (url.isEmpty()
                      || !List.of(PREFIX + BackupDefinition.KEEP, COMPRESSION).contains(name)));
    }
    return kept;
  }

  /** Returns the options for {@code Platform.objectStore}. */
  public Map<String, String> store() {
    return place().options();
  }

  public String url() {
    return place().url();
  }

  /** Returns for how long records are kept, or null for ever. */
  public @Nullable Duration keep() {
    return options.containsKey(PREFIX + BackupDefinition.KEEP) ? place().keep() : null;
  }

  /**
   * Returns {@code lz4}, {@code zstd}, or nothing to follow the topic's producers. That keeps the
   * archive smaller than the topic, and as quick to read. Zstd takes little over half the bytes of
   * LZ4, but slows a backfill by up to a third: choose it where storage counts for more. See
   * journal/archive-files.md.
   */
  public String compression() {
    return options.getOrDefault(COMPRESSION, "");
  }

  /** Says which secret must be given again after a restore, if any. */
  public Optional<String> missingSecrets() {
    return SecretOptions.missingAmong(options, ArchiveOptions::isOption);
  }

  /** Returns whether the source only reads it. */
  public boolean isPaused() {
    return claim().equals(PAUSED);
  }

  /** Returns what tells one {@code RESUME ARCHIVE} from another, or nothing before the first. */
  public String claim() {
    return options.getOrDefault(CLAIM, "");
  }

  /** Returns the source's options in a restored cluster. */
  public Map<String, String> paused() {
    return OptionValues.changed(options, Map.of(CLAIM, PAUSED));
  }

  /** Returns them after a {@code RESUME ARCHIVE} in a catalog. */
  public Map<String, String> resumed(Catalog catalog) {
    // A transaction's own catalog has a provisional version, which may recur.
    long last = claim().matches("\\d{1,18}") ? Long.parseLong(claim()) : 0;
    return OptionValues.changed(options, Map.of(CLAIM, "" + Math.max(last + 1, catalog.version())));
  }

  /** Returns them with the secrets of a store's options, if those have the same key. */
  public Map<String, String> withSecretsOf(Map<String, String> access) {
    Map<String, String> all = new TreeMap<>(options);
    Map<String, String> known = place().restored("", access).options();
    if (url().startsWith("s3:")) {
      all.keySet().removeIf(name -> isOfStore(name));
      known.forEach(
          (name, value) -> all.put(name.equals(BackupDefinition.URL) ? URL : PREFIX + name, value));
    }
    return all;
  }

  private static boolean isOfStore(String name) {
    return name.startsWith(PREFIX) && !name.equals(CLAIM) && !name.equals(COMPRESSION);
  }

  private BackupDefinition place() {
    Map<String, String> bare = new TreeMap<>();
    options.forEach((name, value) -> {
      if (name.equals(URL)) {
        bare.put(BackupDefinition.URL, value);
      } else if (isOfStore(name)) {
        bare.put(name.substring(PREFIX.length()), value);
      }
    });
    return BackupDefinition.of("", bare);
  }

  /** Leaves out the options, some of which are secrets. */
  @Override
  public String toString() {
    return "archive " + url();
  }
}
