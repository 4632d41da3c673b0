package io.tidemark.plan.source;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The rules by which a source reads its records. It keeps those that it was created with, so that
 * new records find its stored rows, and a replay reads old ones as they were counted. Code asks for
 * a rule by name, and a change of one gets a new version.
 */
public enum DecodingVersion {
  V1,
  V2,
  V3,
  V4,
  V5,
  V6;

  /** The option that gives its number. Release 0.1.0 stored none. */
  public static final String OPTION = "key_version";

  /** That of new sources. */
  public static final DecodingVersion NEWEST = V6;

  /** Returns that of a source with these options. */
  public static DecodingVersion of(Map<String, String> options) {
    String given = options.getOrDefault(OPTION, V1.number());
    return Stream.of(values())
        .filter(version -> version.number().equals(given))
        .findAny()
        .orElseThrow(() ->
            new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                "option \"%s\" has an invalid value: expected 1 to %s"
                    .formatted(OPTION, NEWEST.number())));
  }

  /** Returns the option's values, with the default first. */
  public static String[] numbers() {
    return Stream.of(values()).map(DecodingVersion::number).toArray(String[]::new);
  }

  public String number() {
    return name().substring(1);
  }

  /** Returns whether a key column takes a key's bytes as they are, whatever their format is. */
  public boolean takesKeysVerbatim() {
    return this == V1;
  }

  /** Returns whether the first bytes of an Avro key of bytes count as its length if they fit. */
  public boolean expectsKeyLengths() {
    return !isSince(V3);
  }

  /** Returns whether an event is rejected if its columns lie in any field that has no column. */
  public boolean knowsAnyEnvelope() {
    return isSince(V3);
  }

  /** Returns whether the source has always noted the records that compaction had removed. */
  public boolean notesHoles() {
    return isSince(V3);
  }

  /** Returns whether it refuses a value that could be read in two ways. */
  public boolean rejectsAmbiguous() {
    return isSince(V4);
  }

  /** Returns whether it has always heard of all the renames in its schemas. */
  public boolean knowsAllRenames() {
    return isSince(V5);
  }

  /** Returns whether a column named {@code payload} takes the row's field, and not Connect's. */
  public boolean opensNamesakes() {
    return isSince(V5);
  }

  /** Returns whether its {@link DecodingNotes} have been kept from its first event on. */
  public boolean hasWholeNotes() {
    return isSince(V5);
  }

  /** Returns whether it has always stopped at a key that has two readings. */
  public boolean guardsKeys() {
    return isSince(V6);
  }

  /** Returns whether each {@link UnfilledColumn} has been noted from its first event on. */
  public boolean notesUnfilledColumns() {
    return isSince(V6);
  }

  private boolean isSince(DecodingVersion first) {
    return compareTo(first) >= 0;
  }
}
