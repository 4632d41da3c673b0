/**
 * Replays the logs of releases 0.1.0 to 0.3.0, which hold requests and not their results.
 *
 * <p>These classes are a frozen copy of the code that carried the requests out in 0.3.0. Each must
 * get the result that it got then, with the same refusals and the same versions of the catalog. So
 * fix no bug here, and do not merge the copy with today's code, which is free to change.
 */
@NullMarked
package io.tidemark.upgrade.log;

import org.jspecify.annotations.NullMarked;
