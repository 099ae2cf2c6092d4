/** Micrometer meters for a client, in a jar of their own so that the client does not depend on Micrometer. */
@NullMarked
package dev.hawser.metrics;

import org.jspecify.annotations.NullMarked;
