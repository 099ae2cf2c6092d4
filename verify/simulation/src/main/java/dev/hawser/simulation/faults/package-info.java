/** What goes wrong in a run. Every fault comes with its undoing, so that a run can heal and then demand progress. */
@NullMarked
package dev.hawser.simulation.faults;

import org.jspecify.annotations.NullMarked;
