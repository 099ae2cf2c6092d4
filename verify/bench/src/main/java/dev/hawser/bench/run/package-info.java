/** One machine's part of a run: loading, starting drivers, meeting the other parts, faults, and the final audit. */
@NullMarked
package dev.hawser.bench.run;

import org.jspecify.annotations.NullMarked;
