/** The inside of the client library. Nothing in this package or below it is for applications. */
@NullMarked
package dev.hawser.client;

import org.jspecify.annotations.NullMarked;
