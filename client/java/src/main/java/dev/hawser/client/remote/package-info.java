/** Reads shares that are not open, a key or a page at a time. */
@NullMarked
package dev.hawser.client.remote;

import org.jspecify.annotations.NullMarked;
