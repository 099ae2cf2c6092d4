/**
 * Which servers, groups and shares the cluster has. Group 0 decides every change, and every server keeps a copy, so
 * that only changes need group 0 to have a majority.
 */
@NullMarked
package dev.hawser.server.directory;

import org.jspecify.annotations.NullMarked;
