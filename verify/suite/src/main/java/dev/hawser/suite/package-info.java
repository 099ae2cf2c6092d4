/**
 * Runs the tests of all modules from one queue, longest first. Maven would start a module's tests only after those of
 * the modules below it. The script {@code test} in the root folder builds everything, and then starts {@link
 * dev.hawser.suite.Suite}.
 */
@NullMarked
package dev.hawser.suite;

import org.jspecify.annotations.NullMarked;
