package io.tidemark.connectors.files;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.catalog.FilePlace;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The files that an option names, by paths or URLs. A final {@code *} stands for any rest. */
record FileNames(Set<String> paths, List<String> prefixes) {
  static FileNames of(SourceOptions options, String option, FilePlace place) {
    String root = place.urlOf("");
    Set<String> paths =
        Stream.of(options.optionalText(option).orElse("").split(",", -1))
            .map(String::strip)
            .map(name -> name.startsWith(root) ? name.substring(root.length()) : name)
            .collect(Collectors.toSet());
    return new FileNames(
        paths,
        paths.stream()
            .filter(path -> path.endsWith("*"))
            .map(path -> path.substring(0, path.length() - 1))
            .toList());
  }

  boolean has(String path) {
    return paths.contains(path) || prefixes.stream().anyMatch(path::startsWith);
  }
}
