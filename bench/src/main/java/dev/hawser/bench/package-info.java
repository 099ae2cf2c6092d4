/** The {@code bench} and {@code demo} commands. {@code docs/benchmarks.md} says how they measure. */
@NullMarked
package dev.hawser.bench;

import org.jspecify.annotations.NullMarked;
