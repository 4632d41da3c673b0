package io.tidemark.plan.progress;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;

/**
 * What PostgreSQL's catalog last said of a table. Its stream does not show when these change.
 *
 * @param file changes when the table is rewritten or truncated
 * @param toast the oid of the table of its large values, or 0. Only ALTER TABLE replaces that.
 * @param key the oid of its primary key
 * @param publication changes with the publication's own settings
 * @param ways how the publication includes it. None comes back once it has gone.
 * @param numbers for each of our columns, that of PostgreSQL's, or 0 if there is none
 * @param types for each, the oid of its type in the upper half, and its modifier
 * @param columnVersions changes with any setting of those columns
 * @param otherVersions changes with any setting of its other columns, and when one comes or goes
 * @param fields changes with the composite types in them
 * @param labelCount how many labels of the enums in them are known to have kept their names
 * @param labels a hash of those and their versions
 */
@RecordBuilder
public record TableMarks(
    long oid,
    long file,
    long toast,
    long key,
    String publication,
    List<String> ways,
    List<Integer> numbers,
    List<Long> types,
    long columnVersions,
    long otherVersions,
    long fields,
    int labelCount,
    long labels)
    implements TableMarksBuilder.With {}
