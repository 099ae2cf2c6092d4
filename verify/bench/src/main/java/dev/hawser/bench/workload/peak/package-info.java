/** A container port's busiest hour: its layout, its consoles and services, and their seven kinds of transaction. */
@NullMarked
package dev.hawser.bench.workload.peak;

import org.jspecify.annotations.NullMarked;
