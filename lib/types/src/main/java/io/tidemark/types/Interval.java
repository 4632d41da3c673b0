package io.tidemark.types;

/** PostgreSQL's interval: three parts that do not convert into each other. */
public record Interval(int months, int days, long micros) {}
