package io.tidemark.connectors.registry;

import java.util.List;
import java.util.function.Supplier;

/** How the schemas of one format are read. */
public interface SchemaLanguage<S> {
  /** Returns the format's name, which a registry writes in capitals. */
  String name();

  /**
   * Asks the registry for whatever else a schema needs, and fails if that cannot answer. It may
   * block. What it returns parses the schema, and fails if that is wrong.
   *
   * @param texts the schema's text, after those of all the schemas that it refers to
   */
  Supplier<S> parserOf(List<String> texts, String subject, boolean ofKey);
}
