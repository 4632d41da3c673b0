package io.tidemark.plan.source;

/**
 * A column that the events of one type had no field for, so that they got its default or the value
 * of a field with another name.
 *
 * @param type a schema, one of its types of row and any such field, as the source's connector names
 *     them
 */
public record UnfilledColumn(String type, String column) {}
