package io.tidemark.plan.catalog;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A continuous backup, as the catalog holds it.
 *
 * @param restoredFrom in a restored cluster, where the prefix stood that it came from. It may take
 *     that prefix over if nothing has been added since.
 * @param begunAt the last {@link #address} at which this cluster has seen a manifest of it
 */
public record BackupDefinition(
    String name,
    Map<String, String> options,
    boolean paused,
    @Nullable String restoredFrom,
    @Nullable String begunAt) {
  public static final String URL = "url";
  public static final String ENDPOINT = "endpoint";
  public static final String REGION = "region";
  public static final String ACCESS_KEY_ID = "access_key_id";
  public static final String SECRET_ACCESS_KEY = "secret_access_key";
  public static final String SESSION_TOKEN = "session_token";
  static final String KEEP = "keep";

  private static final List<String> SECRETS = List.of(SECRET_ACCESS_KEY, SESSION_TOKEN);
  private static final List<String> OF_FOLDERS = List.of(URL, KEEP);
  private static final List<String> OF_S3 =
      List.of(URL, KEEP, ENDPOINT, REGION, ACCESS_KEY_ID, SECRET_ACCESS_KEY, SESSION_TOKEN);
  private static final Pattern URL_FORM =
      Pattern.compile("s3://[\\w.-]+(/\\P{Cntrl}*)?|file:///\\P{Cntrl}+");

  /** Returns a new backup. */
  public static BackupDefinition of(String name, Map<String, String> options) {
    return new BackupDefinition(name, options, false, null, null);
  }

  /**
   * Throws a {@link SqlException} if an option is wrong. It quotes no value that may be a secret.
   */
  public void check() {
    check("backup", "");
  }

  /** Does the same for something else that has these options, with a prefix before their names. */
  void check(String noun, String prefix) {
    UnaryOperator<String> nameOf =
        option -> prefix.isEmpty() || !option.equals(URL) ? prefix + option : noun;
    require(nameOf, URL_FORM.matcher(url()).matches(), URL, "s3://bucket/prefix or file:///folder");
    boolean isS3 = url().startsWith("s3:");
    List<String> known = isS3 ? OF_S3 : OF_FOLDERS;
    for (String option : options.keySet()) {
      if (!known.contains(option)) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "unknown option \"%s\"; this %s takes %s"
                .formatted(
                    nameOf.apply(option),
                    noun,
                    known.stream().map(nameOf).collect(Collectors.joining(", "))));
      }
    }
    require(nameOf, keep(nameOf.apply(KEEP)).isPositive(), KEEP, "a positive interval");
    if (isS3) {
      for (String key : List.of(ACCESS_KEY_ID, SECRET_ACCESS_KEY)) {
        require(nameOf, !options.getOrDefault(key, "").isBlank(), key, "a key for the bucket");
      }
      for (String key : List.of(ACCESS_KEY_ID, SESSION_TOKEN)) {
        require(
            nameOf, options.getOrDefault(key, "").strip().matches("\\P{Cntrl}*"), key, "one line");
      }
      require(nameOf, region().matches("[\\w-]+"), REGION, "a name such as eu-west-1");
      String endpoint = options.get(ENDPOINT);
      require(
          nameOf,
          endpoint == null || isServer(endpoint),
          ENDPOINT,
          "an http or https URL without a login");
    }
  }

  private static boolean isServer(String url) {
    try {
      URI parsed = new URI(url);
      return url.matches("https?://.*") && parsed.getHost() != null && parsed.getUserInfo() == null;
    } catch (URISyntaxException _) {
      return false;
    }
  }

  private void require(
      UnaryOperator<String> nameOf, boolean holds, String option, String expected) {
    if (!holds) {
      String shown = nameOf.apply(option);
      throw OptionValues.invalid(
          options.containsKey(option) ? Map.of(shown, "") : Map.of(), shown, expected);
    }
  }

  /** Returns the URL, without a slash at its end. */
  public String url() {
    return options.getOrDefault(URL, "").replaceFirst("(?<!/)/+$", "");
  }

  /** Returns the URL and the endpoint. Two that differ may still lead to one prefix. */
  public String address() {
    return url() + " " + options.getOrDefault(ENDPOINT, "");
  }

  /** Returns the values that no message may show. */
  public List<String> secrets() {
    return SECRETS.stream()
        .map(option -> options.getOrDefault(option, "").strip())
        .filter(secret -> !secret.isEmpty())
        .toList();
  }

  /** Returns whether this can have had an {@link #address}, of which only the endpoint changes. */
  public boolean mayHaveHad(String address) {
    return address.substring(0, address.lastIndexOf(' ')).equals(url());
  }

  public String region() {
    return options.getOrDefault(REGION, "us-east-1");
  }

  /** Returns how far back it can be restored. */
  public Duration keep() {
    return keep(KEEP);
  }

  private Duration keep(String shownOption) {
    return Duration.ofMillis(
        OptionValues.intervalMicros(shownOption, options.getOrDefault(KEEP, "1 day")) / 1000);
  }

  public BackupDefinition withOptions(Map<String, String> others) {
    return new BackupDefinition(name, others, paused, restoredFrom, begunAt);
  }

  /** Returns the backup with some other options. An empty value removes one. */
  public BackupDefinition changed(Map<String, String> changes) {
    return withOptions(OptionValues.changed(options, changes));
  }

  /**
   * Returns this as a restored cluster has it.
   *
   * @param access the options by which that was restored. With the same key, they have this one's
   *     secret.
   */
  public BackupDefinition restored(String standing, Map<String, String> access) {
    Map<String, String> secrets = new TreeMap<>();
    if (Objects.equals(options.get(ACCESS_KEY_ID), access.get(ACCESS_KEY_ID))) {
      SECRETS.forEach(option -> secrets.put(option, access.getOrDefault(option, "")));
    }
    return new BackupDefinition(
        name, OptionValues.changed(options, secrets), paused, standing, null);
  }

  public BackupDefinition withPaused(boolean nowPaused) {
    return new BackupDefinition(name, options, nowPaused, restoredFrom, begunAt);
  }

  /** Returns whether a store without its manifests has lost them, or is not its store. */
  public boolean hasBegun() {
    return address().equals(begunAt);
  }

  public BackupDefinition begun() {
    return new BackupDefinition(name, options, paused, restoredFrom, address());
  }

  /** Leaves out the options, some of which are secrets. */
  @Override
  public String toString() {
    return "backup " + name;
  }
}
