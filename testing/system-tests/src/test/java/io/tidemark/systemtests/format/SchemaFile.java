package io.tidemark.systemtests.format;

import io.tidemark.runtime.codec.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A {@link Schema} as text: each type's label, and then its members, indented. */
record SchemaFile(SortedMap<String, Map<String, String>> types) {
  private static final String ROOT = "formats";
  private static final Pattern BETWEEN_NAMES = Pattern.compile("(?=[<>,\\[])|(?<=[<,])");
  private static final String HEADER =
      """
      # The stored formats. docs/internals/contributing.md says how to change them.
      # The indented names are in the bytes: fields, |variants and =constants. A type's label is not.
      # ~formerly gives what earlier releases stored in a type's place, which is still read.
      """;

  static SchemaFile of(Map<String, Class<?>> formats) {
    Schema schema = new Schema(type -> type.getCanonicalName().substring("io.tidemark.".length()));
    Map<String, String> roots = new LinkedHashMap<>();
    formats.forEach((name, type) -> roots.put(name, schema.add(type)));
    SchemaFile file = new SchemaFile(new TreeMap<>(schema.types()));
    file.types.put(ROOT, roots);
    return file;
  }

  static SchemaFile parse(String text) {
    SchemaFile file = new SchemaFile(new TreeMap<>());
    Map<String, String> members = new LinkedHashMap<>();
    for (String line : text.lines().toList()) {
      if (line.startsWith(" ")) {
        String[] parts = line.strip().split(": ", -1);
        members.put(parts[0], parts.length > 1 ? parts[1] : "");
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        members = file.types.computeIfAbsent(line, _ -> new LinkedHashMap<>());
      }
    }
    return file;
  }

  String text() {
    StringBuilder text = new StringBuilder(HEADER);
    List<String> labels = new ArrayList<>(types.keySet());
    labels.remove(ROOT);
    labels.addFirst(ROOT);
    for (String label : labels) {
      text.append('\n').append(label).append('\n');
      membersOf(label)
          .forEach((name, type) -> text.append("  ").append(line(name, type)).append('\n'));
    }
    return text.toString();
  }

  /**
   * Returns the members that the other schema lacks in the same place, or has with another type.
   */
  List<String> missingFrom(SchemaFile other) {
    List<String> missing = new ArrayList<>();
    compare(ROOT, other, ROOT, new HashSet<>(), missing);
    return missing;
  }

  private void compare(
      String label, SchemaFile other, String otherLabel, Set<String> seen, List<String> missing) {
    if (!seen.add(label + " " + otherLabel)) {
      return;
    }
    membersOf(label)
        .forEach((name, type) -> {
          String[] mine = BETWEEN_NAMES.split(type, -1);
          String now = other.membersOf(otherLabel).getOrDefault(name, "?");
          String[] theirs =
              BETWEEN_NAMES.split(former(type).equals(type) ? other.former(now) : now, -1);
          boolean same = mine.length == theirs.length;
          for (int i = 0; same && i < mine.length; i++) {
            if (types.containsKey(mine[i]) && other.types.containsKey(theirs[i])) {
              compare(mine[i], other, theirs[i], seen, missing);
            } else {
              same = mine[i].equals(theirs[i]);
            }
          }
          if (!same) {
            missing.add(label + " " + line(name, type));
          }
        });
  }

  /** Returns a type with the shapes that its parts are also read in. */
  private String former(String type) {
    return Stream.of(BETWEEN_NAMES.split(type, -1))
        .map(part -> membersOf(part).getOrDefault(Schema.FORMERLY, part))
        .collect(Collectors.joining());
  }

  private Map<String, String> membersOf(String label) {
    return types.getOrDefault(label, Map.of());
  }

  private static String line(String name, String type) {
    return type.isEmpty() ? name : name + ": " + type;
  }
}
