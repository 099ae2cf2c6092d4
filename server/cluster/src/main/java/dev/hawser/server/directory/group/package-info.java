/** Group 0, whose log decides the directory, and how a server asks things of it. */
@NullMarked
package dev.hawser.server.directory.group;

import org.jspecify.annotations.NullMarked;
