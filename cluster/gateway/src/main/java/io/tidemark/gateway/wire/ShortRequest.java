package io.tidemark.gateway.wire;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.PlanCache;
import io.tidemark.gateway.planning.SqlText;
import io.tidemark.gateway.planning.Template;
import io.tidemark.gateway.session.Prepared;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.Vector;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A whole exchange that runs one {@linkplain Plan#isShortQuery short query}: a Query message, or
 * Bind, Execute and Sync for the unnamed portal, perhaps with a Parse and a Describe.
 *
 * @param parsed the unnamed statement that it prepares, if it has a Parse
 * @param bound whether it has a Bind, and so is no Query message
 * @param described whether the reply describes the rows
 * @param maxRows how many rows the client takes
 */
record ShortRequest(
    Plan plan,
    long catalogVersion,
    Vector[] parameters,
    FormatCodes formats,
    @Nullable Prepared parsed,
    boolean bound,
    boolean described,
    long maxRows) {

  /** What a request is read against. */
  interface Context {
    PlanCache plans();

    Catalog catalog();

    Zone zone();

    Outlook outlook(Catalog newest);

    Prepared statement(String name);
  }

  /**
   * Reads input without changing the session. It returns null for anything else, and also while the
   * plan is not ready. It may throw what is wrong with the input.
   */
  static @Nullable ShortRequest read(ByteBuf bytes, Context context) {
    ClientInput in = new ClientInput(bytes);
    ShortRequest request =
        switch (in.nextType()) {
          case Message.BIND -> readBound(in, null, context);
          case Message.QUERY -> readQuery(in.take(), context);
          case Message.PARSE -> readParsed(in, context);
          default -> null;
        };
    return in.isEmpty() ? request : null;
  }

  private static @Nullable ShortRequest readQuery(Message query, Context context) {
    String sql = query.string();
    query.end();
    if (!PlanCache.keeps(sql)) {
      return null;
    }
    SqlText text = context.plans().parse(sql, List.of());
    Catalog catalog = context.catalog();
    Plan plan = planOf(text, catalog, context);
    if (plan == null || (text.constants() == null && !plan.parameterTypes().isEmpty())) {
      return null;
    }
    Vector[] constants =
        plan.readConstants(Objects.requireNonNullElse(text.constants(), List.of()), context.zone());
    return new ShortRequest(
        plan, catalog.version(), constants, FormatCodes.TEXT, null, false, true, Long.MAX_VALUE);
  }

  private static @Nullable ShortRequest readParsed(ClientInput in, Context context) {
    Message parse = in.take();
    String name = parse.string();
    String sql = parse.string();
    if (!name.isEmpty() || !PlanCache.keeps(sql) || in.nextType() != Message.BIND) {
      return null;
    }
    SqlText text = context.plans().parse(sql, ExtendedQuery.readDeclaredTypes(parse));
    Plan plan = planOf(text, context.catalog(), context);
    // Only the session charges for the statement that stays prepared.
    return plan == null || plan.isLarge() ? null : readBound(in, Prepared.of(text, plan), context);
  }

  private static @Nullable ShortRequest readBound(
      ClientInput in, @Nullable Prepared parsed, Context context) {
    Message bind = in.take();
    if (!bind.string().isEmpty()) {
      return null;
    }
    String name = bind.string();
    Prepared statement = parsed != null && name.isEmpty() ? parsed : context.statement(name);
    Catalog catalog = context.catalog();
    Plan plan = planOf(statement.text(), catalog, context);
    List<String> constants = statement.text().constants();
    if (plan == null
        || (constants == null && !plan.parameterTypes().equals(statement.parameterTypes()))) {
      return null;
    }
    statement.checkResultOf(plan);
    Vector[] parameters =
        ExtendedQuery.readParameters(bind, statement.parameterTypes(), context.zone());
    FormatCodes formats = FormatCodes.read(bind);
    bind.end();
    formats.checkCovers(requireNonNull(plan.columns()).size(), "columns");
    boolean described = in.nextType() == Message.DESCRIBE;
    if ((described && !namesUnnamedPortal(in.take())) || in.nextType() != Message.EXECUTE) {
      return null;
    }
    Message execute = in.take();
    String portal = execute.string();
    int maxRows = execute.int32();
    execute.end();
    if (!portal.isEmpty() || in.nextType() != Message.SYNC) {
      return null;
    }
    in.take();
    return new ShortRequest(
        plan,
        catalog.version(),
        constants == null ? parameters : plan.readConstants(constants, context.zone()),
        formats,
        parsed,
        true,
        described,
        maxRows > 0 ? maxRows : Long.MAX_VALUE);
  }

  private static boolean namesUnnamedPortal(Message describe) {
    return describe.namesPortal() && describe.string().isEmpty();
  }

  private static @Nullable Plan planOf(SqlText text, Catalog catalog, Context context) {
    if (text.statements().state() != Future.State.SUCCESS) {
      return null;
    }
    List<Template> statements = text.statements().resultNow();
    if (statements.size() != 1
        || statements.getFirst().localPlan() != null
        || statements.getFirst().parsed().isPersonal()) {
      return null;
    }
    CompletableFuture<Plan> plan = statements.getFirst().planFor(catalog, context.outlook(catalog));
    return plan.state() == Future.State.SUCCESS && plan.resultNow().isShortQuery()
        ? plan.resultNow()
        : null;
  }
}
