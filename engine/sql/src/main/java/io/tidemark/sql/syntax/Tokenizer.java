package io.tidemark.sql.syntax;

import io.tidemark.sql.grammar.SqlParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;

/** Turns text into the grammar's tokens. A token's text is its {@link Lexer#value}. */
final class Tokenizer {
  private static final Map<String, Integer> LITERAL_TYPES = literalTypes();

  private Tokenizer() {}

  static List<Token> tokenize(String sql) {
    if (sql.length() > StatementLimits.CHARACTERS) {
      throw StatementLimits.tooLarge(StatementLimits.CHARACTERS, "characters");
    }
    List<Token> tokens = new ArrayList<>();
    Lexer lexer = new Lexer(sql);
    int depth = 0;
    do {
      lexer.next();
      depth += lexer.is("(") || lexer.is("[") ? 1 : lexer.is(")") || lexer.is("]") ? -1 : 0;
      if (depth > StatementLimits.BRACKET_DEPTH) {
        throw StatementLimits.tooComplex(
            "brackets nest more than " + StatementLimits.BRACKET_DEPTH + " deep");
      }
      if (tokens.size() > StatementLimits.TOKENS) {
        throw StatementLimits.tooLarge(StatementLimits.TOKENS, "tokens");
      }
      String text = lexer.is("!=") ? "<>" : lexer.value();
      CommonToken token = new CommonToken(typeOf(lexer.kind(), text), text);
      token.setStartIndex(lexer.start());
      token.setStopIndex(lexer.end() - 1);
      tokens.add(token);
      unwrapOperator(tokens);
    } while (lexer.kind() != Lexer.Kind.END);
    return tokens;
  }

  /** Replaces {@code OPERATOR(pg_catalog.x)} with x, once the token after it has been added. */
  private static void unwrapOperator(List<Token> tokens) {
    int last = tokens.size() - 1;
    int first = last - 6;
    if (first < 0
        || tokens.get(first).getType() != SqlParser.NAME
        || !tokens.get(first).getText().equals("operator")) {
      return;
    }
    List<Token> wrapped = tokens.subList(first, last);
    String text = wrapped.stream().map(Token::getText).collect(Collectors.joining());
    if (text.matches("operator\\(pg_catalog\\.\\p{Punct}+\\)")) {
      CommonToken operator = new CommonToken(wrapped.get(4));
      // In this form all operators have one precedence, but only a comparator can precede ANY.
      if (!List.of("any", "some", "all").contains(tokens.get(last).getText())) {
        operator.setType(SqlParser.OPERATOR);
      }
      wrapped.clear();
      wrapped.add(operator);
    }
  }

  private static int typeOf(Lexer.Kind kind, String text) {
    return switch (kind) {
      case WORD -> LITERAL_TYPES.getOrDefault(text, SqlParser.NAME);
      case OPERATOR ->
          text.equals("=>")
              ? SqlParser.STRAY
              : LITERAL_TYPES.getOrDefault(text, SqlParser.OPERATOR);
      case PUNCTUATION -> LITERAL_TYPES.getOrDefault(text, SqlParser.STRAY);
      case QUOTED_NAME -> SqlParser.QUOTED_NAME;
      case STRING -> SqlParser.STRING;
      case NUMBER -> SqlParser.NUMBER;
      case PARAMETER -> SqlParser.PARAMETER;
      case END -> Token.EOF;
    };
  }

  private static Map<String, Integer> literalTypes() {
    Map<String, Integer> types = new HashMap<>();
    for (int type = 1; type <= SqlParser.VOCABULARY.getMaxTokenType(); type++) {
      String quoted = SqlParser.VOCABULARY.getLiteralName(type);
      if (quoted != null) {
        types.put(quoted.substring(1, quoted.length() - 1), type);
      }
    }
    return types;
  }
}
