package io.tidemark.plan.catalog;

import io.tidemark.types.Column;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a sink sends, and where. The catalog holds it as a {@link Relation.View}, so it is built,
 * replaced and dropped as any view is.
 *
 * @param options those that users have written
 */
public record Sink(
    String name, List<Column> columns, Map<String, String> options, ViewPurpose.Sending sending) {
  public static final String CONNECTOR = "connector";
  public static final String KEY = "key";
  public static final String PROGRESS_TOPIC = "progress_topic";
  public static final String DEFAULT_PROGRESS_TOPIC = "_tidemark_sink_progress";
  private static final String ENVELOPE = "envelope";
  static final String SNAPSHOT = "snapshot";
  private static final String MAX_BACKLOG = "max_backlog";
  private static final String PARALLELISM = "parallelism";
  private static final String SHARED_TOPIC = "shared_topic";

  /** The options that mean the same for every connector. */
  public static final List<String> COMMON_OPTIONS =
      List.of(KEY, ENVELOPE, SNAPSHOT, MAX_BACKLOG, PARALLELISM, SHARED_TOPIC, ViewOptions.HISTORY);

  private static final int MAX_SLICES = 256;
  private static final Pattern SIZE = Pattern.compile("(?i)([1-9]\\d{0,17}) *(|[kMGT])B?");

  /** How changes become records. */
  public enum Envelope {
    UPSERT,
    APPEND,
    DEBEZIUM
  }

  /** Makes a new sink. */
  public Sink(String name, List<Column> columns, Map<String, String> options) {
    this(name, columns, options, ViewPurpose.Sending.NEW);
  }

  /** Takes a relation that {@linkplain Relation#isSink is a sink}. */
  public static Sink of(Relation relation) {
    if (relation instanceof Relation.View view
        && view.purpose() instanceof ViewPurpose.Sending sending) {
      return new Sink(view.name(), view.columns(), view.options(), sending);
    }
    throw new InvariantViolation(relation + " is no sink");
  }

  /** Throws a {@link SqlException} if one of the common options is wrong. */
  public void check() {
    if (options.containsKey(OldSinks.PAUSED) || options.containsKey(OldSinks.RESUMES)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "only ALTER SINK pauses and resumes a sink");
    }
    var _ = envelope();
    var _ = hasSnapshot();
    var _ = sharesTopic();
    var _ = maxBacklogBytes();
    var _ = slices(1);
    var _ = choice(ViewOptions.HISTORY, "all", "all", ViewOptions.AVAILABLE);
    if (key().isEmpty() && envelope() != Envelope.APPEND) {
      throw OptionValues.invalid(options, KEY, "the columns that are unique in the relation");
    }
  }

  public Envelope envelope() {
    return Envelope.valueOf(
        choice(ENVELOPE, "", "upsert", "append", "debezium").toUpperCase(Locale.ROOT));
  }

  /** Returns the positions of the key's columns. Only an appending sink may have none. */
  public List<Integer> key() {
    return Optional.ofNullable(options.get(KEY)).stream()
        .flatMap(names -> Stream.of(names.split(",", -1)))
        .map(column -> positionOf(column.strip()))
        .distinct()
        .toList();
  }

  public List<Column> keyColumns() {
    return key().stream().map(columns::get).toList();
  }

  private int positionOf(String written) {
    List<String> names = columns.stream().map(Column::name).toList();
    return Stream.of(written.replaceAll("^\"(.*)\"$", "$1"), written.toLowerCase(Locale.ROOT))
        .filter(names::contains)
        .map(names::indexOf)
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                SqlState.UNDEFINED_COLUMN,
                "column \"%s\" named in key does not exist".formatted(written)));
  }

  public boolean hasSnapshot() {
    return choice(SNAPSHOT, "true", "true", "false").equals("true");
  }

  /**
   * Returns whether others' records may follow its own when it is restored. That lets it share a
   * topic. It is off because a successor's rows look the same. See journal/stops-at-gaps.md.
   */
  public boolean sharesTopic() {
    return choice(SHARED_TOPIC, "false", "true", "false").equals("true");
  }

  public long maxBacklogBytes() {
    Matcher size = SIZE.matcher(options.getOrDefault(MAX_BACKLOG, "10GB").strip());
    if (!size.matches()) {
      throw OptionValues.invalid(options, MAX_BACKLOG, "a size such as 500MB");
    }
    int power = List.of("", "K", "M", "G", "T").indexOf(size.group(2).toUpperCase(Locale.ROOT));
    return (long) Math.scalb(Double.parseDouble(size.group(1)), 10 * power);
  }

  /**
   * Returns into how many slices its keys are hashed. Each lies in one shard, and is sent alone.
   */
  public int slices(int shardCount) {
    String count = options.getOrDefault(PARALLELISM, "8");
    if (!count.matches("[1-9]\\d{0,2}") || Integer.parseInt(count) > MAX_SLICES) {
      throw OptionValues.invalid(options, PARALLELISM, "an integer from 1 to " + MAX_SLICES);
    }
    return Math.min(Integer.parseInt(count), shardCount);
  }

  /** Returns the shard of a slice. This is part of the stored format. */
  public int shardOf(int slice, int shardCount) {
    return Math.floorMod((long) topicHash() + slice, shardCount);
  }

  /** Returns what the identities of all sinks of its topic end with, but for those of 0.4.0. */
  public String identitySuffix() {
    return "-t" + Integer.toHexString(topicHash());
  }

  /** Returns what stands before that suffix, by which other sinks find this one's positions. */
  public String progressTag() {
    return progressTag(options.getOrDefault(PROGRESS_TOPIC, DEFAULT_PROGRESS_TOPIC));
  }

  public static String progressTag(String progressTopic) {
    return "-p" + Integer.toHexString(progressTopic.hashCode());
  }

  public String topic() {
    return options.getOrDefault("topic", "");
  }

  private int topicHash() {
    return topic().hashCode();
  }

  public boolean isPaused() {
    return sending.pause() != ViewPurpose.Pause.NONE;
  }

  public long resumes() {
    return sending.resumes();
  }

  /** Returns whether it may have been paused ever since a restore. */
  public boolean mayAwaitFirstResume() {
    return sending.pause() == ViewPurpose.Pause.MAYBE_SINCE_RESTORE;
  }

  /** Returns the sink with some other options. An empty value removes one. */
  public Sink changed(Map<String, String> changes) {
    return new Sink(name, columns, OptionValues.changed(options, changes), sending);
  }

  private String choice(String option, String fallback, String... words) {
    String given = options.getOrDefault(option, fallback);
    if (!List.of(words).contains(given)) {
      throw OptionValues.invalid(options, option, "one of " + String.join(", ", words));
    }
    return given;
  }

  /** Leaves out the options, some of which are secrets. */
  @Override
  public String toString() {
    return "sink " + name;
  }
}
