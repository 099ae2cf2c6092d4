/** The {@code hawser} command. Each subcommand is a class, listed in {@link dev.hawser.cli.HawserCommand}. */
@NullMarked
package dev.hawser.cli;

import org.jspecify.annotations.NullMarked;
