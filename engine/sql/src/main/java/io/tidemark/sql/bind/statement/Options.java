package io.tidemark.sql.bind.statement;

import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.grammar.SqlParser.LabelContext;
import io.tidemark.sql.grammar.SqlParser.OptionContext;
import io.tidemark.sql.grammar.SqlParser.WithOptionsContext;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects the options of a statement. */
final class Options {
  private final Map<String, String> values = new LinkedHashMap<>();

  static Map<String, String> of(@Nullable WithOptionsContext with) {
    return of(with == null ? List.of() : with.option());
  }

  static Map<String, String> of(List<OptionContext> written) {
    Options options = new Options();
    for (OptionContext option : written) {
      String name =
          option.label().stream().map(LabelContext::getText).collect(Collectors.joining("."));
      options.add(name, option.optionValue().getText());
    }
    return options.toMap();
  }

  void add(String name, String value) {
    if (values.put(name, value) != null) {
      throw Errors.syntax("option \"" + name + "\" is specified more than once");
    }
  }

  Map<String, String> toMap() {
    return Collections.unmodifiableMap(values);
  }
}
