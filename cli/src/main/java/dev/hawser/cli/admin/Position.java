package dev.hawser.cli.admin;

/** How a switch is set on the command line. */
enum Position {
    ON,
    OFF
}
