/** The {@code bench} command and its options. {@code docs/benchmarks.md} says how it measures. */
@NullMarked
package dev.hawser.bench;

import org.jspecify.annotations.NullMarked;
