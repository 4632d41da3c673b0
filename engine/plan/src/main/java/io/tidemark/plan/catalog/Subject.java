package io.tidemark.plan.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.types.RelationId;

/** One thing in a {@link Footprint}. */
public sealed interface Subject extends Comparable<Subject> {

  /** A relation, whatever its name is. */
  record OfRelation(RelationId id) implements Subject {}

  /** A relation's name, whether or not any has it. */
  record OfName(QualifiedName name) implements Subject {}

  /** A user's name, whether or not any has it. */
  record OfUser(String name) implements Subject {}

  /** All objects of a kind, which is one word. */
  record AllOf(String kind) implements Subject {}

  @JsonValue
  default String stored() {
    return switch (this) {
      case OfRelation(RelationId id) -> "relation " + id;
      case OfName(QualifiedName name) -> "name " + name.stored();
      case OfUser(String name) -> "user " + name;
      case AllOf(String kind) -> kind;
    };
  }

  @JsonCreator
  static Subject fromStored(String text) {
    String[] words = text.split(" ", 2);
    if (words.length == 1) {
      return new AllOf(text);
    }
    return switch (words[0]) {
      case "relation" -> new OfRelation(new RelationId(Integer.parseInt(words[1])));
      case "name" -> new OfName(QualifiedName.fromStored(words[1]));
      case "user" -> new OfUser(words[1]);
      default -> throw new IllegalArgumentException("unknown subject: " + text);
    };
  }

  @Override
  default int compareTo(Subject other) {
    return stored().compareTo(other.stored());
  }
}
