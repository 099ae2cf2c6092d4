/** The process's copies of its open shares: how frames become immutable views, and how shares join and leave. */
@NullMarked
package dev.hawser.client.view;

import org.jspecify.annotations.NullMarked;
