/** The operator's commands: the status, and the orders that change a running cluster. */
@NullMarked
package dev.hawser.cli.admin;

import org.jspecify.annotations.NullMarked;
