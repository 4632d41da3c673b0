/** Makes processors, disks and links fail by half, for the fault checker and the benchmarks. */
@NullMarked
package io.tidemark.testkit.faults;

import org.jspecify.annotations.NullMarked;
