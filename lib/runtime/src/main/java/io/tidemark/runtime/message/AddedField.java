package io.tidemark.runtime.message;

/**
 * Names a value that an earlier build may not know. Such values go ahead of the rest of their
 * message, each with its length, so that they can be skipped and other records pay nothing for
 * that.
 *
 * @param record how many of the message's records begin before the one that holds it
 * @param tag its place among that record's components
 */
record AddedField(int record, int tag) {}
