/** The {@code demo} command: a small run of {@code peak} told as a story, or a port to watch in a browser. */
@NullMarked
package dev.hawser.demo;

import org.jspecify.annotations.NullMarked;
