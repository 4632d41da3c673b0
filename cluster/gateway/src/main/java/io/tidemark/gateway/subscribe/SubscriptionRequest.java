package io.tidemark.gateway.subscribe;

import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber asks for. Those whose requests are equal share a feed.
 *
 * @param sql a query
 * @param parameterTypes with UNKNOWN for those that each catalog decides anew
 * @param parameters its parameters' values, as text
 * @param readings what the query reads of its session, such as {@code current_user}, as text
 * @param allowsSkew whether it shows the epochs at which the sources that it joins are apart
 */
public record SubscriptionRequest(
    String sql,
    List<SqlType> parameterTypes,
    List<@Nullable String> parameters,
    List<Column> columns,
    Outlook outlook,
    Map<Expr.Call, @Nullable String> readings,
    boolean allowsSkew) {}
