package io.tidemark.coordinator.state;

import com.fasterxml.jackson.annotation.JsonProperty;

/** How a stretch of the log says what becomes of the catalog. */
public enum LogFormat {
  /** By requests, which releases 0.1.0 and 0.2.0 carried out on each coordinator. */
  @JsonProperty("V1")
  REQUESTS_OF_0_2,

  /** The same for release 0.3.0, which refused more of them. */
  @JsonProperty("V2")
  REQUESTS_OF_0_3,

  /** By each {@link CatalogChange} that a leader has worked out. */
  CHANGES
}
