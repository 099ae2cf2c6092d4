/** The commands that make clusters, run servers and issue trial certificates. They need no running cluster. */
@NullMarked
package dev.hawser.cli.setup;

import org.jspecify.annotations.NullMarked;
