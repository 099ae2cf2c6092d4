/** The {@code demo} command: a small run of {@code peak} told as a story, or a port to watch in a browser. */
@NullMarked
package dev.hawser.bench.demo;

import org.jspecify.annotations.NullMarked;
