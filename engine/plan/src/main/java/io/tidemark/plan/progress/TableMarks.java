package io.tidemark.plan.progress;

import java.util.List;

/**
 * What PostgreSQL's catalog last said of a table. Its stream does not show when these change.
 *
 * @param file changes when the table is rewritten or truncated
 * @param key the oid of its primary key
 * @param publication changes with the publication's own settings
 * @param ways how the publication includes it. None comes back once it has gone.
 * @param numbers for each of our columns, that of PostgreSQL's, or 0 if there is none
 * @param types for each, the oid of its type in the upper half, and its modifier
 * @param columnVersions changes with any setting of those columns
 * @param fields changes with the composite types in them
 * @param labelCount how many labels the enums in them have
 * @param labels a hash of those
 */
public record TableMarks(
    long oid,
    long file,
    long key,
    String publication,
    List<String> ways,
    List<Integer> numbers,
    List<Long> types,
    long columnVersions,
    long fields,
    int labelCount,
    long labels) {}
