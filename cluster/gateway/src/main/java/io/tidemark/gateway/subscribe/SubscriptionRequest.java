package io.tidemark.gateway.subscribe;

import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Zone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber asks for. Those whose requests are equal share a feed.
 *
 * @param sql a query
 * @param parameters its parameters' values, as text
 * @param user who asks, if the query depends on that
 */
public record SubscriptionRequest(
    String sql,
    List<SqlType> parameterTypes,
    List<@Nullable String> parameters,
    List<Column> columns,
    Zone zone,
    @Nullable String user) {}
