/**
 * The port behind {@code demo --serve}: one small enough to see whole in a browser, with its traffic, its auditor and
 * the planner console's files. {@code examples/console/src/port/model.ts} declares the same records.
 */
@NullMarked
package dev.hawser.demo.harbour;

import org.jspecify.annotations.NullMarked;
