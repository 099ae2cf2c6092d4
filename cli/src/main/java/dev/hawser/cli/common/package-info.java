/** What the commands have in common: where they print, and how they reach a cluster. */
@NullMarked
package dev.hawser.cli.common;

import org.jspecify.annotations.NullMarked;
