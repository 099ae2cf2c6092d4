/**
 * Maps Java types to encoded values and back, by method handles alone. {@link dev.hawser.client.mapping.Codecs} builds a
 * tree of codecs once for each class, and {@link dev.hawser.client.mapping.ObjectMapper} reads and writes whole objects
 * with it.
 */
@NullMarked
package dev.hawser.client.mapping;

import org.jspecify.annotations.NullMarked;
