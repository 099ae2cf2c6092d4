/** The commands that show what shares hold, and what became of a transaction. */
@NullMarked
package dev.hawser.cli.data;

import org.jspecify.annotations.NullMarked;
