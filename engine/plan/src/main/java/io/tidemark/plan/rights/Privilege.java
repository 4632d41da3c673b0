package io.tidemark.plan.rights;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What can be granted, in the order in which PostgreSQL shows the letters. */
public enum Privilege {
  INSERT('a'),
  SELECT('r'),
  UPDATE('w'),
  DELETE('d'),
  TRUNCATE('D'),
  REFERENCES('x'),
  TRIGGER('t'),
  USAGE('U'),
  CREATE('C'),
  TEMPORARY('T'),
  CONNECT('c');

  public static final List<Privilege> ON_RELATIONS =
      List.of(INSERT, SELECT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER);
  public static final List<Privilege> ON_SCHEMAS = List.of(USAGE, CREATE);
  public static final List<Privilege> ON_DATABASE = List.of(CREATE, TEMPORARY, CONNECT);

  private final char letter;

  Privilege(char letter) {
    this.letter = letter;
  }

  boolean isIn(String letters) {
    return letters.indexOf(letter) >= 0;
  }

  static String lettersOf(Predicate<Privilege> included) {
    return Stream.of(values())
        .filter(included)
        .map(each -> String.valueOf(each.letter))
        .collect(Collectors.joining());
  }
}
