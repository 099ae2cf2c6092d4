/** A driver is a JVM that runs some of a workload's processes, on a few threads, for the part that started it. */
@NullMarked
package dev.hawser.bench.driver;

import org.jspecify.annotations.NullMarked;
