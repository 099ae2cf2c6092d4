/** The steps of {@code hawser recover}. */
@NullMarked
package dev.hawser.cli.recover;

import org.jspecify.annotations.NullMarked;
