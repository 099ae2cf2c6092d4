/** A cluster inside the caller's own process, for an application's tests and for trying Hawser out. */
@NullMarked
package dev.hawser.testkit;

import org.jspecify.annotations.NullMarked;
