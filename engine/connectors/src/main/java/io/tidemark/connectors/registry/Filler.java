package io.tidemark.connectors.registry;

/**
 * A field that fills a column of another name.
 *
 * @param isDeclared whether the option for aliases says so, and not just the registry
 */
record Filler(String field, boolean isDeclared) {
  static Filler parse(String text) {
    return new Filler(text.substring(1), text.startsWith("="));
  }

  String text() {
    return (isDeclared ? "=" : "~") + field;
  }
}
