/**
 * Generates codecs at build time. A message's record is its only description, and {@link dev.hawser.codegen.Wire} has the annotations
 * for what its Java types do not say. {@code Layouts} reads the records, and one class each writes the Java, the TypeScript and the tables.
 */
@NullMarked
package dev.hawser.codegen;

import org.jspecify.annotations.NullMarked;
