/** What simulated applications do through the public API, and the record of it that the two oracles judge. */
@NullMarked
package dev.hawser.simulation.workload;

import org.jspecify.annotations.NullMarked;
