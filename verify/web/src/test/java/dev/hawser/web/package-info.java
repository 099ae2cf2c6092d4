/** Runs the TypeScript tests from Maven, and holds the Java programs that those tests start. */
@NullMarked
package dev.hawser.web;

import org.jspecify.annotations.NullMarked;
