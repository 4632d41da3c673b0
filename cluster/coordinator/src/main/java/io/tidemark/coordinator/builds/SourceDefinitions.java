package io.tidemark.coordinator.builds;

import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.ReadingChanges;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.source.DecodingVersion;
import io.tidemark.plan.source.ReadingOption;
import io.tidemark.protocol.ReadingChange;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a view that moves would get other values from records that it has counted. Any
 * option in which the two sources differ is taken to have that effect, unless it is known here to
 * have none. A column's type may differ, since a move is the way to change it.
 */
final class SourceDefinitions {
  private static final Pattern HARMLESS =
      Pattern.compile(
          // These say where the log is, which goes by its id.
          "brokers|topic|security_protocol|(sasl|ssl)_.*|registry.*"
              + "|stream|start|rate|seed|partitions|items|sellers|buyers|events"
              // These say which records are read or rejected, which is compared by offsets.
              + "|start_at|on_error|on_truncate|on_default_value|on_null_array|rejected_offsets"
              + "|unknown_schema|message|decimal_handling_mode"
              // These only let a source go on where it would otherwise stop.
              + "|key_order|missing_offsets|missing_fields|on_flattened"
              // This says which types the columns had.
              + "|former_lengths");

  /** Each of these options names a column that is not filled from a field. */
  private static final List<String> PARTS =
      List.of(
          "key_column", "partition_column", "offset_column", "timestamp_column", "headers_column");

  private final SourceUse old;
  private final SourceUse fresh;
  private final List<Column> freshColumns;

  private SourceDefinitions(SourceUse old, SourceUse fresh) {
    this.old = old;
    this.fresh = fresh;
    freshColumns = usedBy(fresh).toList();
  }

  /** Returns the first such difference. */
  static Optional<String> difference(SourceUse old, SourceUse fresh) {
    if (!ReadingChanges.mayHaveAccepted(old.progress())) {
      return Optional.empty();
    }
    SourceDefinitions both = new SourceDefinitions(old, fresh);
    return Stream.concat(both.ofRecords(), both.ofColumns())
        .findFirst()
        .map(what ->
            "source %s reads %s than source %s did"
                .formatted(fresh.source().name(), what, old.source().name()));
  }

  private Stream<String> ofRecords() {
    Set<String> options = new TreeSet<>(old.source().options().keySet());
    options.addAll(fresh.source().options().keySet());
    return Stream.concat(
            options.stream().filter(option -> differIn(option) && !isAllowed(option)),
            Stream.of("primary key").filter(_ -> !old.keyColumns().equals(fresh.keyColumns())))
        .map("records by another "::concat);
  }

  /** Returns whether a difference is harmless, or is judged for each column or event. */
  private boolean isAllowed(String option) {
    return switch (option) {
      case DecodingVersion.OPTION, "key_format" -> true;
      case "aliases" -> aliasesOf(fresh).containsAll(aliasesOf(old));
      default ->
          HARMLESS.matcher(option).matches()
              || PARTS.contains(option)
              || Watermark.OPTIONS.contains(option)
              || Stream.of(ReadingOption.values())
                  .anyMatch(each -> List.of(each.option(), each.formerOption()).contains(option));
    };
  }

  /** Returns the entries for the columns that matter. A further one only fills what was missing. */
  private Set<List<String>> aliasesOf(SourceUse use) {
    List<String> shared =
        usedBy(old)
            .filter(column -> successorsOf(column).findAny().isPresent())
            .map(column -> fieldOf(column.name()))
            .toList();
    return Stream.of(use.source().options().getOrDefault("aliases", "").split(",", -1))
        .map(entry -> Stream.of(entry.split("=", -1)).map(name -> fieldOf(name.strip())).toList())
        .filter(
            sides -> shared.contains(sides.getFirst()) && !sides.getFirst().equals(sides.getLast()))
        .collect(Collectors.toSet());
  }

  private static Stream<Column> usedBy(SourceUse use) {
    Set<String> names = use.columns();
    return use.source().columns().stream().filter(column -> names.contains(column.name()));
  }

  /** Returns the columns from which the new version gets the field of one of the old version's. */
  private Stream<Column> successorsOf(Column before) {
    List<Column> namesakes =
        freshColumns.stream().filter(after -> after.name().equals(before.name())).toList();
    return namesakes.isEmpty()
        ? freshColumns.stream()
            .filter(after -> fieldOf(after.name()).equals(fieldOf(before.name())))
        : namesakes.stream();
  }

  /** Returns what all spellings of a name have in common. */
  private static String fieldOf(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("(?<=.)[^\\p{L}\\p{N}]", "");
  }

  private Stream<String> ofColumns() {
    return usedBy(old)
        .flatMap(before ->
            successorsOf(before)
                .flatMap(after -> Stream.ofNullable(cause(before, after)))
                .map(cause -> "column \"%s\" by another %s".formatted(before.name(), cause)));
  }

  private @Nullable String cause(Column before, Column after) {
    String name = before.name();
    for (ReadingOption option : ReadingOption.values()) {
      Map<String, String> oldOptions = old.source().options();
      Map<String, String> freshOptions = fresh.source().options();
      boolean readsAlike =
          option.confirmsUnset(option.valueIn(freshOptions), oldOptions)
              || option.confirmsUnset(option.valueIn(oldOptions), freshOptions)
              || (!option.differFor(before, option.valueIn(oldOptions), ReadingOption.UNSET)
                  && ReadingChanges.isHarmless(
                      option, before, old.source(), old.progress().connector().notes()));
      if (hasChanged(option, before, old)
          || hasChanged(option, after, fresh)
          || (!readsAlike
              && Stream.of(before, after)
                  .allMatch(column ->
                      option.differFor(
                          column, option.valueIn(oldOptions), option.valueIn(freshOptions))))) {
        return option.option();
      }
    }
    for (String part : PARTS) {
      if (name.equals(valueOf(part, old)) != after.name().equals(valueOf(part, fresh))) {
        return part;
      }
    }
    if (name.equals(valueOf("key_column", old)) || old.keyColumns().contains(name)) {
      if (differIn("key_format")) {
        return "key_format";
      } else if (keyRuleOf(old, before) != keyRuleOf(fresh, before)) {
        return DecodingVersion.OPTION;
      }
    }
    return Objects.equals(defaultOf(old, before), defaultOf(fresh, after)) ? null : "default";
  }

  /** Returns whether a source has read some of the counted events by a former value. */
  private boolean hasChanged(ReadingOption option, Column column, SourceUse use) {
    ReadingChange change = use.progress().readingChange();
    return change != null
        && option.hasChangedFor(column, use.source().options())
        && !ReadingChanges.isHarmless(
            option, column, use.source(), use.progress().connector().notes())
        && !Offsets.behind(old.from(), change.offsets()).isEmpty();
  }

  /** Returns the version that reads a key's column as this source does. */
  private static DecodingVersion keyRuleOf(SourceUse use, Column key) {
    DecodingVersion version = DecodingVersion.of(use.source().options());
    boolean isBinary = key.type().equals(SqlType.BYTEA);
    boolean differs =
        switch (version) {
          case V1 -> isBinary || !use.keyColumns().contains(key.name());
          case V2 -> isBinary && "avro".equals(valueOf("format", use));
          case V3, V4, V5, V6 -> false;
        };
    return differs ? version : DecodingVersion.NEWEST;
  }

  /** Returns its text, without the zeros that only a number's scale adds. */
  private static @Nullable String defaultOf(SourceUse use, Column column) {
    Expr value = ColumnDefault.of(use.source(), use.source().columns().indexOf(column), Zone.UTC);
    String text = value instanceof Expr.Literal literal ? literal.text() : value.toString();
    return text != null && column.type().kind() == SqlType.Kind.NUMERIC && text.contains(".")
        ? text.replaceFirst("\\.?0*$", "")
        : text;
  }

  private boolean differIn(String option) {
    return !Objects.equals(valueOf(option, old), valueOf(option, fresh));
  }

  private static @Nullable String valueOf(String option, SourceUse use) {
    Map<String, String> options = use.source().options();
    return switch (option) {
      case "envelope" -> options.getOrDefault(option, "none");
      case "key_format" ->
          options.containsKey(option) ? options.get(option) : options.get("format");
      default -> options.get(option);
    };
  }
}
