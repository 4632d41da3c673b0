package io.tidemark.connectors.registry;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where copies of a registry's schemas are kept. Calls block, and are safe from any thread. */
public interface SchemaShelf {
  /** Returns null if it has none of that name. */
  @Nullable Copy find(String name);

  List<String> names();

  void keep(String name, Copy copy);

  /** A schema's text, after those of all the schemas that it refers to. It is stored. */
  record Copy(String format, List<String> texts, String subject) {}
}
