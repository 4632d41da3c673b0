package io.tidemark.server.local;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node as {@code cluster status} prints it.
 *
 * @param pid null if the node is not running
 */
public record NodeStatus(
    String name,
    List<String> roles,
    @Nullable Long pid,
    @JsonProperty("data_dir") String dataDir,
    @JsonProperty("sql_port") @Nullable Integer sqlPort,
    @JsonProperty("log_file") String logFile) {}
