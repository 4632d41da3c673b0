package io.tidemark.sql.bind;

import io.tidemark.sql.bind.WrittenCalls.Item;
import io.tidemark.sql.grammar.SqlParser.AliasContext;
import io.tidemark.sql.grammar.SqlParser.ColumnContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.TargetContext;
import io.tidemark.sql.grammar.SqlParser.WholeRowContext;
import io.tidemark.types.text.Identifiers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/**
 * The names under which a text that is written anew knows the relations that have lost theirs. Such
 * a name is an alias, which no schema can tell from a namesake, so it must be the text's only one.
 */
final class ItemNames {
  private final Set<Item> items = new HashSet<>();
  private final Set<String> words = new HashSet<>();
  private final Map<Item, String> aliases = new HashMap<>();

  /** Takes the schema that a name in FROM meant, which is null if that is no relation. */
  ItemNames(ParserRuleContext text, Function<QualifiedNameContext, @Nullable String> schemaOf) {
    for (ParseTree node : Trees.getDescendants(text)) {
      if (node instanceof AliasContext alias) {
        items.add(new Item(null, alias.name().getText()));
      } else if (node instanceof QualifiedNameContext written
          && !isReference(written)
          && !CurrentText.hasAlias(written)) {
        items.add(new Item(schemaOf.apply(written), Names.parts(written).getLast()));
      } else if (node instanceof TerminalNode) {
        words.add(node.getText());
      }
    }
  }

  /** Returns the alias of an item, which from now on stands for it in all references. */
  String aliasOf(Item item) {
    return aliases.computeIfAbsent(item, _ -> hasNamesake(item) ? unusedWord() : item.name());
  }

  /** Returns what must stand before a column or a star, once all aliases have been given. */
  Optional<TextEdit> qualifierOf(QualifiedNameContext written, WrittenCalls bound) {
    List<String> parts = Names.parts(written);
    int last = parts.size() - (written.getParent() instanceof ColumnContext ? 2 : 1);
    if (!isReference(written) || last < 0) {
      return Optional.empty();
    }
    Item item =
        bound
            .itemOf(written)
            .orElse(new Item(last == 0 ? null : parts.get(last - 1), parts.get(last)));
    // An earlier release let a schema stand before an alias. Beside a namesake, the copy must fail.
    boolean isAlias = item.schema() == null && last > 0 && !hasNamesake(item);
    ParserRuleContext table = last == 0 ? written.name() : written.label(last - 1);
    return Optional.ofNullable(isAlias ? item.name() : aliases.get(item))
        .filter(name -> last > 0 || !name.equals(item.name()))
        .map(name -> new TextEdit(written.getStart(), table.getStop(), Identifiers.quoted(name)));
  }

  private boolean hasNamesake(Item item) {
    return items.stream()
        .anyMatch(other -> other.name().equals(item.name()) && !other.equals(item));
  }

  private String unusedWord() {
    return IntStream.iterate(1, number -> number + 1)
        .mapToObj(number -> "renamed_" + number)
        .filter(words::add)
        .findFirst()
        .orElseThrow();
  }

  private static boolean isReference(QualifiedNameContext written) {
    return switch (written.getParent()) {
      case ColumnContext _ -> !CurrentText.isWindowedTable(written);
      case TargetContext _, WholeRowContext _ -> true;
      default -> false;
    };
  }
}
