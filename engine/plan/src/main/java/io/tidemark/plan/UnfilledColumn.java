package io.tidemark.plan;

/**
 * A column that the events of one type had no field for, so that they got its default.
 *
 * @param type a schema, and one of its types of row, as the source's connector names them
 */
public record UnfilledColumn(String type, String column) {}
