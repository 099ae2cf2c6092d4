/** The parts of a run in which the system must not only be right but get something done, each with its time limits. */
@NullMarked
package dev.hawser.simulation.acts;

import org.jspecify.annotations.NullMarked;
