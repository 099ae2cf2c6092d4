/**
 * Judges a recorded history against Hawser's promises. Start at {@link dev.hawser.checker.Checker}.
 *
 * <p>It shares no code with the system. The order of each list's appends is taken from the reads alone, as in Kingsbury
 * and Alvaro's Elle. The cluster's times are checked against that order, and never relied on to excuse anything.
 */
@NullMarked
package dev.hawser.checker;

import org.jspecify.annotations.NullMarked;
