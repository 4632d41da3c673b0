package io.tidemark.types;

/** A named, typed column. */
public record Column(String name, SqlType type) {}
