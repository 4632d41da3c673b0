package io.tidemark.consensus.log;

public record Entry(Position position, Operation operation) {}
