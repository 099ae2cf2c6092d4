/** Turns a run's measurements into JSON, and that into a summary to read. */
@NullMarked
package dev.hawser.bench.report;

import org.jspecify.annotations.NullMarked;
