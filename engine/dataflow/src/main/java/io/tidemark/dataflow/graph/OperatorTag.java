package io.tidemark.dataflow.graph;

/**
 * What stays with an operator's state for as long as that exists, also through replacements.
 *
 * @param id tells it from the view's other operators, and from those of the version before
 * @param stateVersion the format of its tables
 */
public record OperatorTag(int id, int stateVersion) {}
