/** Timing and counting, in forms that can be merged across JVMs and machines. */
@NullMarked
package dev.hawser.bench.measure;

import org.jspecify.annotations.NullMarked;
