/**
 * The flat tables by which a leader decides the usual attempt without making an object or looking into a share. They hold no rule. Each answers
 * exactly, or else errs towards a closer look.
 */
@NullMarked
package dev.hawser.server.store.tables;

import org.jspecify.annotations.NullMarked;
