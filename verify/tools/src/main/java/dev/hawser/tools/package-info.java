/** Adds the demo and the checking tools to the {@code hawser} command. The server's distribution leaves all this out. */
@NullMarked
package dev.hawser.tools;

import org.jspecify.annotations.NullMarked;
