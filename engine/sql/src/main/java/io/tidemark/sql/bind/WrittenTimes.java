package io.tidemark.sql.bind;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.Expr;
import io.tidemark.sql.grammar.SqlParser.BetweenContext;
import io.tidemark.sql.grammar.SqlParser.InContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.TypeNames;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.Trees;

/**
 * What a text takes from the session that it is bound in: the meaning of its constant times, and a
 * zone to compute in. A copy of the text must bring both along. Only binding tells which strings
 * are times.
 */
public final class WrittenTimes {
  /** The types whose texts depend on TimeZone, DateStyle or IntervalStyle, the fullest first. */
  private static final List<Kind> TIMES =
      List.of(Kind.TIMESTAMPTZ, Kind.TIMESTAMP, Kind.DATE, Kind.INTERVAL);

  final WrittenCalls calls = new WrittenCalls();

  private final Zone zone;
  private final IdentityHashMap<Expr, Constant> byValue = new IdentityHashMap<>();

  /** A part of the text may be bound more than once. */
  private final Map<Token, Constant> byToken = new HashMap<>();

  /** Strings that were read as something else than a time. */
  private final Set<Token> others = new HashSet<>();

  /** For each bound of BETWEEN and item of IN, what the string before those was read as. */
  private final Map<ParserRuleContext, SqlType> readings = new HashMap<>();

  private final Set<Token> operands = new HashSet<>();
  private final Map<Token, SqlType> lastReadings = new HashMap<>();
  private boolean usesZone;

  /**
   * A string in the text.
   *
   * @param term the string, with the name of a type if one comes before it
   * @param types what it was read as, which in {@code '…' BETWEEN day AND instant} is several
   */
  private record Constant(Token string, ParserRuleContext term, List<SqlType> types) {}

  /**
   * What binding has shown.
   *
   * @param usesZone whether the text computes other values in another zone, constants apart
   * @param fixed after these edits, its constants mean in every session what they do now
   * @param floating after these, its instants are read in the zone of whoever runs it
   * @param calls what the same binding has made of its calls
   */
  public record Findings(
      boolean usesZone, List<TextEdit> fixed, List<TextEdit> floating, WrittenCalls calls) {}

  WrittenTimes(Zone zone) {
    this.zone = zone;
  }

  void noteString(Expr value, Token string, ParserRuleContext term) {
    byValue.put(
        value, byToken.computeIfAbsent(string, _ -> new Constant(string, term, new ArrayList<>())));
  }

  void noteReading(Expr value, SqlType type) {
    Constant constant = byValue.get(value);
    if (constant != null) {
      lastReadings.put(constant.string, type);
    }
    if (constant == null) {
      // It may stand in a function's quoted body, which is read in its caller's zone.
      usesZone |= kindOf(type) == Kind.TIMESTAMPTZ && !value.equals(Exprs.nullOf(SqlType.UNKNOWN));
    } else if (TIMES.contains(kindOf(type))) {
      constant.types.add(type);
      constant.types.sort(Comparator.comparingInt(each -> TIMES.indexOf(kindOf(each))));
    } else {
      others.add(constant.string);
    }
  }

  void noteComparison(Expr operand, List<? extends ParserRuleContext> beside) {
    Constant constant = byValue.get(operand);
    if (constant != null) {
      operands.add(constant.string);
      beside.forEach(
          each -> readings.put(each, lastReadings.getOrDefault(constant.string, SqlType.TEXT)));
    }
  }

  void noteZoneUse() {
    usesZone = true;
  }

  public Findings findings() {
    return new Findings(usesZone, fixed(), floating(), calls);
  }

  private List<TextEdit> fixed() {
    return times().map(this::fixing).toList();
  }

  private List<TextEdit> floating() {
    return times()
        .map(each -> {
          SqlType type = each.types.getFirst();
          if (kindOf(type) != Kind.TIMESTAMPTZ) {
            return fixing(each);
          }
          return isComparedAsText(each)
              ? splitting(
                  each, as -> kindOf(as) == Kind.TIMESTAMPTZ ? floating(each, as) : fixed(each, as))
              : new TextEdit(each.term, floating(each, type));
        })
        .toList();
  }

  private static String floating(Constant constant, SqlType type) {
    return "CAST(%s::text AS %s)"
        .formatted(TextEdit.literal(constant.string.getText()), TypeNames.declared(type));
  }

  private TextEdit fixing(Constant constant) {
    String form = fixed(constant);
    return isComparedAsText(constant) && !form.equals(constant.string.getText())
        ? splitting(constant, type -> fixed(constant, type))
        : new TextEdit(constant.string, constant.string, TextEdit.literal(form));
  }

  /** Only these two read one operand several times, as a type for each of the others. */
  private boolean isComparedAsText(Constant constant) {
    return others.contains(constant.string)
        && Trees.getAncestors(constant.term).stream()
            .anyMatch(each -> each instanceof BetweenContext || each instanceof InContext);
  }

  /**
   * No one string can stand for a time in another form and for its own text, so each comparison
   * gets its own. If the string is only a part of the operand, a copy fails at a function that does
   * not exist. With a cast alone it would take another string for a time too.
   */
  private TextEdit splitting(Constant constant, Function<SqlType, String> asTime) {
    if (!operands.contains(constant.string)) {
      return new TextEdit(
          constant.term,
          "\"also compared as text: write two comparisons\"(%s)"
              .formatted(fixed(constant, constant.types.getFirst())));
    }
    SplitComparisons single =
        new SplitComparisons(other -> {
          SqlType type = requireNonNull(readings.get(other));
          return TIMES.contains(kindOf(type))
              ? asTime.apply(Typing.withoutModifiers(type))
              : TextEdit.literal(constant.string.getText());
        });
    ParserRuleContext test = constant.term;
    while (!(test instanceof BetweenContext || test instanceof InContext)) {
      test = test.getParent();
    }
    return test instanceof InContext in ? single.of(in) : single.of((BetweenContext) test);
  }

  private String fixed(Constant constant, SqlType type) {
    return "CAST(%s AS %s)".formatted(TextEdit.literal(fixed(constant)), TypeNames.declared(type));
  }

  /** Of intervals, styles differ only in how far a leading minus reaches. */
  private Stream<Constant> times() {
    return byToken.values().stream()
        .filter(each -> !each.types.isEmpty())
        .filter(each ->
            kindOf(each.types.getFirst()) != Kind.INTERVAL || each.string.getText().contains("-"));
  }

  /** Prefers UTC, as PostgreSQL's dumps do. Only a text with its own offset fits neither form. */
  private String fixed(Constant constant) {
    String written = constant.string.getText();
    return Stream.of(Zone.UTC, zone)
        .map(shown -> read(written, constant.types.getFirst(), shown))
        .filter(form ->
            constant.types.stream()
                .allMatch(type -> read(form, type, zone).equals(read(written, type, zone))))
        .findFirst()
        .orElse(written);
  }

  private String read(String text, SqlType type, Zone shown) {
    SqlType exact = Typing.withoutModifiers(type);
    return requireNonNull(TextFormat.format(exact, TextFormat.parse(exact, text, zone), 0, shown));
  }

  private static Kind kindOf(SqlType type) {
    return requireNonNullElse(type.element(), type).kind();
  }
}
