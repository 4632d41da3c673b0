package io.tidemark.bench.nexmark;

import io.tidemark.bench.load.Scripts;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A statement of one of the folders in examples/.
 *
 * @param body a source's columns in brackets, or a view's query
 */
record Definition(String name, String body, String statement) {
  private static final Pattern SOURCE =
      Pattern.compile("CREATE SOURCE (\\w+) (.*) WITH .*", Pattern.DOTALL);
  private static final Pattern VIEW =
      Pattern.compile("CREATE MATERIALIZED VIEW (\\w+) AS\\s(.*)", Pattern.DOTALL);

  static List<Definition> sources(String folder, String brokers) {
    return parse(SOURCE, Scripts.of("examples/" + folder + "/sources.sql", brokers));
  }

  static List<Definition> views(String folder) {
    return parse(VIEW, Scripts.of("examples/" + folder + "/views.sql", ""));
  }

  boolean reads(Definition source) {
    return Pattern.compile("(FROM|JOIN) " + source.name + "\\b").matcher(body).find();
  }

  private static List<Definition> parse(Pattern form, List<String> statements) {
    List<Definition> definitions = new ArrayList<>();
    for (String statement : statements) {
      Matcher parts = form.matcher(statement);
      if (!parts.matches()) {
        throw new IllegalArgumentException("unexpected statement: " + statement);
      }
      definitions.add(new Definition(parts.group(1), parts.group(2), statement));
    }
    return definitions;
  }
}
