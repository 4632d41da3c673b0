package io.tidemark.plan.catalog;

import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a column of a table or a source holds where no value is given. Columns that were there from
 * the start and default to NULL have none.
 *
 * @param value reads no column, has the column's type, and may contain {@link #ZONE}
 * @param earlier what the rows hold that are older than the column, or null if none are
 * @param mayBeUnread whether older rows hold that only if their {@link
 *     io.tidemark.plan.source.RecordNote} shows that their record had no value for the column. This
 *     goes for upsert sources since release 0.4.0.
 * @param aliases the other names under which such a record may have had that value
 * @param leavesKeysAlone whether it was added to a source without changing the text of any key.
 *     This goes for all that were added since release 0.5.0.
 * @param written the expression as its statement had it. Releases up to 0.5.0 did not keep that.
 */
public record ColumnDefault(
    int column,
    Expr value,
    Expr.@Nullable Literal earlier,
    boolean mayBeUnread,
    List<String> aliases,
    boolean leavesKeysAlone,
    String written) {
  /** Stands for the time zone of the session that writes the row. */
  public static final Expr ZONE = new Expr.Call("(zone)", List.of(), SqlType.TEXT);

  public ColumnDefault(int column, Expr value, Expr.@Nullable Literal earlier) {
    this(column, value, earlier, false, List.of(), false, "");
  }

  public ColumnDefault writtenAs(String text) {
    return new ColumnDefault(column, value, earlier, mayBeUnread, aliases, leavesKeysAlone, text);
  }

  public ColumnDefault withAliases(List<String> names) {
    return new ColumnDefault(column, value, earlier, mayBeUnread, names, leavesKeysAlone, written);
  }

  /** Returns a source's default, which is a constant, in a type that holds its own. */
  public ColumnDefault widenedTo(SqlType type) {
    return new ColumnDefault(
        column,
        value.withType(type),
        earlier == null ? null : new Expr.Literal(earlier.text(), type),
        mayBeUnread,
        aliases,
        leavesKeysAlone,
        written);
  }

  /** Returns the text of a value that is no constant, if that is known. */
  public Optional<String> computation() {
    boolean isNow = value instanceof Expr.Call call && call.function().equals("now");
    return Optional.of(written.isEmpty() && isNow ? "now()" : written)
        .filter(text -> !text.isEmpty());
  }

  /** Returns the default of one column, for a session in the given zone. */
  public static Expr of(Relation relation, int column, Zone zone) {
    return relation.defaults().stream()
        .filter(each -> each.column == column)
        .map(each -> each.valueIn(zone))
        .findAny()
        .orElseGet(() -> new Expr.Literal(null, relation.columns().get(column).type()));
  }

  /** Returns the value for a session in the given zone. */
  public Expr valueIn(Zone zone) {
    return inZone(value, new Expr.Literal(zone.asArgument(), SqlType.TEXT));
  }

  private static Expr inZone(Expr expr, Expr zone) {
    return expr.equals(ZONE) ? zone : expr.mapChildren(child -> inZone(child, zone));
  }
}
