/**
 * The second oracle: each shared collection beside a plain Java one. Commits are replayed on the plain ones in the order
 * of their times, and everything that anyone read must match. It covers what list-append cannot: blind writes, guards,
 * bounds, deletes, and phantoms in ranges.
 */
@NullMarked
package dev.hawser.simulation.model;

import org.jspecify.annotations.NullMarked;
