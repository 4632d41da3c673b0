package io.tidemark.connectors.registry;

import io.tidemark.connectors.decoding.Contents;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** How the schemas of one format are read. */
public interface SchemaLanguage<S> {
  /** Returns the format's name, which a registry writes in capitals. */
  String name();

  /** Returns the fields of each type that a schema's rows may have, by its full name. */
  Map<String, List<FieldHistory>> rowsOf(S schema, boolean withParts);

  /** Returns the names in one of those types. */
  Contents contentsOf(S schema, String row);

  /** Reads the versions of a subject. It leaves out those that are wrong. */
  Subject<S> subject(Versions versions, boolean ofKey);

  /**
   * The schemas of a subject in this format, from the oldest.
   *
   * @param texts each one's text, after those of all the schemas that it refers to
   * @param areAll whether the subject is known to have had no other
   */
  record Versions(List<List<String>> texts, boolean areAll) {
    static final Versions NONE = new Versions(List.of(), false);
  }

  /** What the versions of a subject say about renames. */
  interface Subject<S> {
    /**
     * Parses a schema and gives its fields their other names, or fails if it is wrong.
     *
     * @param texts the schema's text, after those of all the schemas that it refers to
     */
    S parse(List<String> texts);

    /** Gives nothing for a schema that is wrong, since its records are rejected. */
    default Optional<S> parseIfRight(List<String> texts) {
      try {
        return Optional.of(parse(texts));
      } catch (RuntimeException | StackOverflowError _) {
        return Optional.empty();
      }
    }

    /**
     * Returns, for each type of row in a schema that it has parsed, its fields' names in all
     * versions.
     */
    Stream<List<String>> namesBeside(S schema);

    /**
     * Returns the fields of all versions.
     *
     * @param ofParts whether to include the types that seem to be only parts of others
     */
    Stream<FieldHistory> fields(boolean ofParts);
  }
}
