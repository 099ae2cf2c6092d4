/** A group's memory of outcomes, at a few bytes each. */
@NullMarked
package dev.hawser.server.store.ledger;

import org.jspecify.annotations.NullMarked;
