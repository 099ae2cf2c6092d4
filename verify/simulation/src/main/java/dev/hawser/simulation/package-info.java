/**
 * The whole system in one thread, from one seed. Start at {@link dev.hawser.simulation.Simulation}, and see {@code
 * docs/simulation.md}.
 */
@NullMarked
package dev.hawser.simulation;

import org.jspecify.annotations.NullMarked;
