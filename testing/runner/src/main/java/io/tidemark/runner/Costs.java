package io.tidemark.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The cost of each test class in an earlier run. It decides when a class runs, never whether. */
record Costs(Map<String, Cost> byClass) {
  private static final Cost NEW_SYSTEM_TEST = new Cost(90, 270, 3000);
  private static final Cost NEW_MODULE_TEST = new Cost(5, 10, 1000);

  static Costs read(Path file) throws IOException {
    Map<String, Cost> costs = new TreeMap<>();
    for (String line : Files.readAllLines(file)) {
      if (!line.startsWith("#")) {
        String[] words = line.strip().split(" +", 4);
        costs.put(
            words[3],
            new Cost(
                Double.parseDouble(words[0]),
                Double.parseDouble(words[1]),
                Long.parseLong(words[2])));
      }
    }
    return new Costs(costs);
  }

  Cost of(TestClass test) {
    return byClass.getOrDefault(
        test.name(), test.isSystemTest() ? NEW_SYSTEM_TEST : NEW_MODULE_TEST);
  }

  /** Returns the lines that {@link #read} takes, with the longest class first. */
  List<String> lines() {
    List<String> lines = new ArrayList<>(List.of("# wall s    CPU s    MiB  class"));
    byClass.entrySet().stream()
        .sorted(Comparator.comparingDouble(entry -> -entry.getValue().wallSeconds()))
        .forEach(entry -> {
          Cost cost = entry.getValue();
          lines.add(
              String.format(
                  Locale.ROOT,
                  "%8.1f %8.1f %6d  %s",
                  cost.wallSeconds(),
                  cost.cpuSeconds(),
                  cost.memoryMib(),
                  entry.getKey()));
        });
    return lines;
  }
}
